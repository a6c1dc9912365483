#!/bin/bash
# Three reducers use a scratch file in their working directories, under the job's own committer. CONTROL=1 uses Hadoop's.
. "$(dirname "$0")/../lib/small-cluster.sh"
has_own_committer=true; [ "${CONTROL:-}" = 1 ] && has_own_committer=false
build; start
seq 1000 1299 >input.txt; "$CORDON" fs -put input.txt / || exit 2
"$CORDON" jar --timeout 100 job.jar ScratchJob /input.txt /out $has_own_committer; status=$?
expected='exit status 0, 300 rows'; actual="exit status $status, $("$CORDON" fs -cat '/out/part-*' | wc -l) rows"
echo "expected: $expected"; echo "actual: $actual"; [ "$expected" = "$actual" ]
