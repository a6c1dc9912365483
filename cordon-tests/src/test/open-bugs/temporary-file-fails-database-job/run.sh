#!/bin/bash
# No fault. One of a DBOutputFormat job's two reducers creates a temporary file for a large group. CONTROL=1 has no large group.
. "$(dirname "$0")/../lib/small-cluster.sh"
database_pid=
trap 'kill $database_pid 2>/dev/null; "$CORDON" cluster stop >/dev/null 2>&1; rm -rf "$W"' EXIT
mvn -B -q dependency:copy -Dartifact=com.h2database:h2:2.3.232 -DoutputDirectory=classes/lib >/dev/null 2>&1 || exit 2
build
port=$((21500 + RANDOM % 100)); url="jdbc:h2:tcp://127.0.0.1:$port/mem:reports;DB_CLOSE_DELAY=-1"
java -Xmx128m -Dh2.bindAddress=127.0.0.1 -cp 'classes/lib/*' org.h2.tools.Server -tcp -tcpPort $port -ifNotExists >database.log 2>&1 & database_pid=$!
run_sql() { java -cp 'classes/lib/*' org.h2.tools.Shell -url "$url" -user test -password test -sql "$1" | sed -n 2p; }
start; grep -q running database.log || exit 2
run_sql 'create table wards (ward varchar)'
seq 100 >input.txt; [ "${CONTROL:-}" = 1 ] || yes 99 | head -2000 >>input.txt
"$CORDON" fs -put input.txt / || exit 2
"$CORDON" jar --timeout 120 job.jar InsertWards /input.txt "$url" >job.log 2>&1; status=$?
expected='exit status 0, 100 rows'; actual="exit status $status, $(run_sql 'select count(*) from wards') rows"
head -2 job.log; echo "expected: $expected"; echo "actual: $actual"; [ "$expected" = "$actual" ]
