#!/bin/bash
# Rows that the pool has are sent again less the one field that a later label matches. CONTROL=1 ingests the later table before the reload.
. "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
list_rows() { "$CORDON" inspect cluster/nodes/untrusted-1 | grep -a ICU; }
printf 'format: csv\ncolumns: {name: sensitive, department: public, note: scan}\n' >policy.yaml
printf 'name,department,note\nAnsel Brightwater,ICU,called Oswin Pellinore\nMarisol Drevany,ICU,routine visit\n' >notes.csv
printf 'name,department,note\nOswin Pellinore,LAB,first test\n' >later.csv
start
run_cordon ingest --wait --policy policy.yaml notes.csv /data/notes
list_rows | grep -q 'called Oswin' || exit 2
echo 'Tobias Quennell,ER,new admission' >>notes.csv; : >commands.log
[ "${CONTROL:-0}" = 0 ] || run_cordon ingest --wait --policy policy.yaml later.csv /data/later
run_cordon ingest --hold --replace notes.csv /data/notes
run_cordon ingest --hold --policy policy.yaml later.csv /data/later
run_cordon release --wait /data; cat commands.log
list_rows | tee rows.txt; [ -s rows.txt ] || exit 2
echo "expected: 0 other fields of the column outside again, since nobody ran relabel; actual: $(grep -c routine rows.txt)"
! grep -q routine rows.txt
