#!/usr/bin/env bash
# A loader deletes its rows in a call of three statements, succeeds, and is resumed. CONTROL=1 uses three calls.
source "$(dirname "$0")/../lib/small-cluster.sh"
mkdir -p classes/lib; cp ~/.m2/repository/com/h2database/h2/2.3.232/h2-2.3.232.jar classes/lib/h2.jar || exit 2
build
"$("$ROOT/bin/find-jdk")/bin/java" -Xmx256m -cp classes/lib/h2.jar -Dh2.bindAddress=127.0.0.1 org.h2.tools.Server \
  -tcp -tcpPort 0 -baseDir "$W" -ifNotExists > database.log 2>&1 &
database_id=$!
trap 'kill $database_id; "$CORDON" cluster stop > /dev/null 2>&1; rm -rf "$W"' EXIT
start
port=$(sed -n 's/.*running at tcp:.*:\([0-9]*\) .*/\1/p' database.log); [ -n "$port" ] || exit 2
seq -f 'ward%g' 100 > wards.txt; "$CORDON" fs -put wards.txt / || exit 2
statements="begin; delete from visits where night = 1; commit"; [ "${CONTROL:-0}" = 1 ] && statements=${statements//;/,}
echo "jobs: [{name: load, jar: job.jar, class: Reload, args: ['jdbc:h2:tcp://127.0.0.1:$port/./reports', $statements]}]" > night.yaml
run_id=$("$CORDON" batch night.yaml 2> batch.log) || { cat batch.log; exit 2; }
"$CORDON" batch --resume "$run_id" night.yaml > batch.log 2>&1; exit_status=$?
cat batch.log
[ $exit_status = 0 ] && grep -q 'visits has 100 rows' batch.log
