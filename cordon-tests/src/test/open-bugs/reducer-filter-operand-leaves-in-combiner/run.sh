#!/bin/bash
# Searches the untrusted worker's heap for OPRQ7, the operand of a filter on a sensitive column.
. "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { tail -5 commands.log; exit 2; }; }
run_job() { run_cordon jar --placement untrusted --no-reuse --replace-output job.jar CohortCount "$1" "$2" /visits /out; }
dump_heap() { "$("$ROOT/bin/find-jdk")/bin/jcmd" "$WORKER_PID" GC.heap_dump -all -overwrite "$W/heap" >/dev/null || exit 2; }
build; start
WORKER_PID=$("$CORDON" cluster status --json | grep -A3 '"untrusted-1"' | grep -m1 '"pid"' | tr -dc 0-9)
printf 'format: csv\ncolumns: {diagnosis: sensitive, ward: public}\n' >policy.yaml
{ echo diagnosis,ward; for _ in $(seq 50); do printf 'OPRQ7.1,ICU\nOPRZ2.4,ER\n'; done; } >visits.csv
run_cordon ingest --wait --policy policy.yaml visits.csv /visits
# A job without a filter must show its public constant in the heap, and not the operand.
for _ in 1 2 3; do run_job DiagnosisMapper CountReducer; dump_heap; grep -aq publiccontrol heap && break; done
grep -aq publiccontrol heap && ! grep -aq OPRQ7 heap || exit 2
MAPPERS="DiagnosisMapper"; [ "${CONTROL:-0}" = 1 ] && MAPPERS=FilterMapper
EXIT_STATUS=0
for mapper in $MAPPERS; do
  leak_count=0
  for _ in 1 2 3; do
    run_job $mapper FilterReducer; dump_heap
    grep -aq OPRQ7 heap && { leak_count=$((leak_count + 1)); EXIT_STATUS=1; }
  done
  echo "$mapper: expected OPRQ7 in 0 of 3 heap dumps, actual $leak_count"
done
exit $EXIT_STATUS
