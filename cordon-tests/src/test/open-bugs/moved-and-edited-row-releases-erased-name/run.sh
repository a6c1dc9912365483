#!/bin/bash
# After a purge, a record without a subject is edited and moves to another part file. CONTROL=1 only moves it.
. "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
list_rows() { "$CORDON" inspect cluster/nodes/untrusted-1 | grep -a EAST; }
printf 'format: csv\ncolumns: {name: sensitive, ward: public, note: scan}\n' >policy.yaml
mkdir export
printf 'name,ward,note\nTobiah Quillfeather,LAB,first test\n' >patients.csv
printf 'name,ward,note\nMarisol Drevany,EAST1,shares a room with Tobiah Quillfeather\n' >export/a.csv
start
run_cordon ingest --policy policy.yaml patients.csv /data/patients
run_cordon ingest --policy policy.yaml export /data/notes
run_cordon purge /data/patients
mv export/a.csv export/b.csv; [ "${CONTROL:-0}" = 1 ] || sed -i s/EAST1/EAST2/ export/b.csv
run_cordon ingest --wait --replace --prune export /data/notes
list_rows | tee rows.txt; [ -s rows.txt ] || exit 2
echo "expected: 0 copies of the erased name outside; actual: $(grep -c Quillfeather rows.txt)"
! grep -q Quillfeather rows.txt
