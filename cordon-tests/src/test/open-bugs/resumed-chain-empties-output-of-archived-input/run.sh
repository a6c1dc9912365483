#!/bin/bash
# A driver runs job 1, archives its input, and fails at job 2. The resume replaces the output of job 1 with an empty one. CONTROL=1 archives nothing.
. "$(dirname "$0")/../lib/small-cluster.sh"
print_job() { echo "  - {name: $1, jar: job.jar, class: Jobs, args: [$2], after: [${3:-}]}"; }
read_output() { echo $("$CORDON" fs -cat "$1/part*"); }
put_inputs() { for name; do mkdir -p t/$name; printf 'north\t1\nsouth\t2\n' >t/$name/rows; done; "$CORDON" fs -put t /t || exit 2; }
run_batch() { run_id=$("$CORDON" batch night.yaml); [ $? = 1 ] || exit 2; }
resume_batch() { "$CORDON" batch --resume "$run_id" night.yaml; echo "exit status of the resume: $?"; }
build; start
put_inputs incoming
archive=/t/archive; [ "${CONTROL:-0}" = 1 ] && archive=/t/incoming
{ echo jobs:; print_job chain "chain, /t/incoming, /t/daily, $archive, /t/late, /t/report"; } >night.yaml
run_batch; expected=$(read_output /t/daily); [ "$expected" = 'north 1 south 2' ] || exit 2
"$CORDON" fs -mkdir /t/late || exit 2
resume_batch; actual=$(read_output /t/daily)
echo "expected in /t/daily: '$expected'; actual: '$actual'; /t/report: '$(read_output /t/report)'"
[ "$expected" = "$actual" ]
