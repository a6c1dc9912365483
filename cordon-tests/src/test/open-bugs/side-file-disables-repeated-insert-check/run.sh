#!/bin/bash
# A DBOutputFormat job whose reducer also writes a cluster file inserts its rows again in a resume. CONTROL=1 writes no such file.
. "$(dirname "$0")/../lib/small-cluster.sh"
print_job() { echo "  - {name: $1, jar: job.jar, class: Jobs, args: [$2], after: [${3:-}]}"; }
read_output() { echo $("$CORDON" fs -cat "$1/part*"); }
put_inputs() { for name; do mkdir -p t/$name; printf 'north\t1\nsouth\t2\n' >t/$name/rows; done; "$CORDON" fs -put t /t || exit 2; }
run_batch() { run_id=$("$CORDON" batch night.yaml); [ $? = 1 ] || exit 2; }
resume_batch() { "$CORDON" batch --resume "$run_id" night.yaml; echo "exit status of the resume: $?"; }
install -D "$HERE/../../../../target/bundled-libraries/h2.jar" classes/lib/h2.jar || exit 2
java=("$("$ROOT/bin/find-jdk")/bin/java" -Xmx256m -cp classes/lib/h2.jar)
port=$((42100 + RANDOM % 800)); url=jdbc:h2:tcp://127.0.0.1:$port/./reports
"${java[@]}" -Dh2.bindAddress=127.0.0.1 org.h2.tools.Server -tcp -tcpPort $port -baseDir "$W" -ifNotExists >database.log 2>&1 &
database_pid=$!
trap 'kill $database_pid; "$CORDON" cluster stop >/dev/null 2>&1; rm -rf "$W"' EXIT
run_sql() { "${java[@]}" org.h2.tools.Shell -url "$url" -user test -password test -sql "$1"; }
count_rows() { echo $(for table; do run_sql "select count(*) from $table" | sed -n 2p; done); }
build; start; grep -q running database.log || exit 2
put_inputs input
run_sql 'create table visits (ward varchar, visit_count int)' >/dev/null || exit 2
summary=', summary=/t/summary'; [ "${CONTROL:-0}" = 1 ] && summary=
{ echo jobs:; print_job unrelated 'require, /ready'; print_job load "load, /t/input, '$url', visits, timestamp$summary"; } >night.yaml
run_batch; [ "$(count_rows visits)" = 2 ] || exit 2
"$CORDON" fs -touchz /ready || exit 2
resume_batch; actual=$(count_rows visits)
echo "expected 2 rows; actual $actual"
[ "$actual" = 2 ]
