#!/bin/bash
# After a purge, a reload whose header renames a column sends the erased name from unchanged records. CONTROL=1 renames another column.
. "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
list_rows() { "$CORDON" inspect cluster/nodes/untrusted-1 | grep -a EAST; }
printf 'mrn,name\nM700002,Tobiah Quillfeather\n' >patients.csv
printf 'format: csv\nsubject: mrn\ncolumns: {mrn: sensitive, name: sensitive}\n' >patients.yaml
printf 'mrn,ward,note\nM700001,EAST,shares a room with Tobiah Quillfeather\n' >notes.csv
printf 'format: csv\nsubject: mrn\ncolumns: {mrn: sensitive, ward: public, note: scan}\n' >notes.yaml
start
run_cordon ingest --policy patients.yaml patients.csv /data/patients
run_cordon ingest --wait --policy notes.yaml notes.csv /data/notes
list_rows | grep -q 'EAST,<withheld>' || exit 2
run_cordon purge /data/patients
if [ "${CONTROL:-0}" = 1 ]; then sed -i s/ward/unit/ notes.csv notes.yaml; else sed -i s/note/note_text/ notes.csv notes.yaml; fi
run_cordon ingest --wait --replace --policy notes.yaml notes.csv /data/notes
list_rows | tee rows.txt; [ -s rows.txt ] || exit 2
echo "expected: 0 copies of the erased name outside; actual: $(grep -c Quillfeather rows.txt)"
! grep -q Quillfeather rows.txt
