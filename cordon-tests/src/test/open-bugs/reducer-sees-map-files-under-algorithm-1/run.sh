#!/usr/bin/env bash
# Under commit algorithm 1, a reducer counts the mapper's MultipleOutputs files in the output directory. CONTROL=1 uses algorithm 2.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
algorithm=1; [ "${CONTROL:-0}" = 1 ] && algorithm=2
echo ER > visits.txt; "$CORDON" fs -put visits.txt /visits.txt || exit 2
"$CORDON" jar --reference job.jar MapFileCount "$W/visits.txt" "$W/output" $algorithm || exit 2
"$CORDON" jar job.jar MapFileCount /visits.txt /output $algorithm || exit 2
expected=$(cat output/part-r-00000) && actual=$("$CORDON" fs -cat /output/part-r-00000) || exit 2
echo "expected '$expected', found '$actual'"; [ "$actual" = "$expected" ]
