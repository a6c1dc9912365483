#!/bin/bash
# A reload of a table without a subject labels a name in the record whose note has left. CONTROL=1 labels it in a new record.
. "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
list_rows() { "$CORDON" inspect cluster/nodes/untrusted-1 | grep -a EAST; }
printf 'format: csv\ncolumns: {name: sensitive, ward: public, note: scan}\n' >policy.yaml
printf 'name,ward,note\nAnsel Brightwater,EAST,called Oswin Pellinore\nMarisol Drevany,EAST,routine visit\n' >notes.csv
start
run_cordon ingest --wait --policy policy.yaml notes.csv /data/notes
if [ "${CONTROL:-0}" = 1 ]; then echo 'Oswin Pellinore,LAB,first test' >>notes.csv; else sed -i 's/Ansel Brightwater/Oswin Pellinore/' notes.csv; fi
run_cordon ingest --wait --replace notes.csv /data/notes
list_rows | tee rows.txt; [ -s rows.txt ] || exit 2
echo "expected: 0 other fields of the column outside again; actual: $(grep -c routine rows.txt)"
! grep -q routine rows.txt
