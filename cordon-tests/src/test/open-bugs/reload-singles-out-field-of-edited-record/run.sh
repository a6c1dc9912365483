#!/bin/bash
# A reload labels a name in the record whose public note has left. With CONTROL=1 the note is scanned.
. "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
list_rows() { "$CORDON" inspect cluster/nodes/untrusted-1 | grep -a EAST; }
printf 'format: csv\ncolumns: {name: sensitive, ward: public, note: public}\n' >policy.yaml
printf 'name,ward,note\nAnsel Brightwater,EAST,Oswin Pellinore\nMarisol Drevany,EAST,routine visit\n' >notes.csv
[ "${CONTROL:-0}" = 1 ] && sed -i 's/note: public/note: scan/' policy.yaml
start
run_cordon ingest --wait --policy policy.yaml notes.csv /data/notes
sed -i 's/Ansel Brightwater/Oswin Pellinore/' notes.csv
run_cordon ingest --wait --replace notes.csv /data/notes
list_rows | tee rows.txt; [ -s rows.txt ] || exit 2
echo "expected: 0 other fields of the column outside again; actual: $(grep -c routine rows.txt)"
! grep -q routine rows.txt
