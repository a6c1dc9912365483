#!/bin/bash
# A resume for an unrelated failure calls succeeded drivers again, because later drivers of the run changed their files. CONTROL=1 omits the later drivers.
. "$(dirname "$0")/../lib/small-cluster.sh"
print_job() { echo "  - {name: $1, jar: job.jar, class: Jobs, args: [$2], after: [${3:-}]}"; }
read_output() { echo $("$CORDON" fs -cat "$1/part*"); }
put_inputs() { for name; do mkdir -p t/$name; printf 'north\t1\nsouth\t2\n' >t/$name/rows; done; "$CORDON" fs -put t /t || exit 2; }
run_batch() { run_id=$("$CORDON" batch night.yaml); [ $? = 1 ] || exit 2; }
resume_batch() { "$CORDON" batch --resume "$run_id" night.yaml; echo "exit status of the resume: $?"; }
build; start
put_inputs incoming east west totals visits visit_totals
{ echo jobs:; print_job unrelated 'require, /ready'
  print_job report 'sum, /t/incoming, /t/report'
  print_job add_east 'accumulate, /t/east, /t/totals'
  print_job daily 'sum, /t/visits, /t/daily'; print_job add_daily 'accumulate, /t/daily, /t/visit_totals' daily
  if [ "${CONTROL:-0}" != 1 ]; then
    print_job archive 'archive, /t/incoming, /t/archive' report
    print_job add_west 'accumulate, /t/west, /t/totals' add_east
    print_job cleanup 'delete, /t/daily' add_daily
  fi; } >night.yaml
read_outputs() { for name in report totals visit_totals; do echo "  $name: $(read_output /t/$name)"; done; }
run_batch; expected=$(read_outputs); [ "$(grep -c north <<<"$expected")" = 3 ] || exit 2
"$CORDON" fs -touchz /ready || exit 2
resume_batch; actual=$(read_outputs)
printf 'expected:\n%s\nactual:\n%s\n' "$expected" "$actual"
[ "$expected" = "$actual" ]
