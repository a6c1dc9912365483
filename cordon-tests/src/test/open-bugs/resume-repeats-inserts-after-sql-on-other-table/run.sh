#!/bin/bash
# A resume inserts every row again if the driver has run harmless SQL on another table. CONTROL=1 leaves out those statements.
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
tables='visits claims wards charges'
run_sql "$(printf 'create table %s (ward varchar, visit_count int);' $tables claims_rejects) create table job_log (name varchar, phase varchar)" >/dev/null || exit 2
# The query makes a resume call the driver again, as documented.
print_load() { local statement=$2; [ "${CONTROL:-0}" = 1 ] && statement='select 1'
  print_job $1 "load, /t/input, '$url', $1, 'sql=select count(*) from job_log', \"sql=$statement\" ${3:-}"; }
{ echo jobs:; print_job unrelated 'require, /ready'
  print_load visits "update job_log set phase = 'RUNNING' where name = 'load_visits'"
  print_load claims 'delete from claims_rejects'
  print_load wards "update job_log set phase = 'RUNNING'" ', output=/t/wards'
  print_load charges 'create table if not exists x (a int); create index if not exists x_a on x (a)'; } >night.yaml
run_batch; expected=$(count_rows $tables); [ "$expected" = '2 2 2 2' ] || exit 2
"$CORDON" fs -touchz /ready || exit 2
resume_batch; actual=$(count_rows $tables)
echo "rows of $tables: expected $expected; actual $actual"
[ "$expected" = "$actual" ]
