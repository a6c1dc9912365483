#!/usr/bin/env bash
# A restore loses the ingest that gave day 2 a stricter policy. Day 3 inherits the policy of day 1, and its name leaves.
# CONTROL=1 repeats the lost ingest before `link open`.
source "$(dirname "$0")/../lib/small-cluster.sh"; start
run_cordon() { "$CORDON" "$@" || exit 2; }
printf 'format: csv\ncolumns: {name: public, department: public}\n' > loose.yaml
printf 'format: csv\ncolumns: {name: sensitive, department: public}\n' > strict.yaml
printf 'name,department\nZebulon Quillfeather,ICU\n' > day1.csv
printf 'name,department\nOttoline Vexworth,LAB\n' > day2.csv
printf 'name,department\nBarnaby Thistlewood,publiccontrol\n' > day3.csv
run_cordon ingest --policy loose.yaml day1.csv /visits/day=1
run_cordon catalog backup catalog.backup
run_cordon ingest --policy strict.yaml day2.csv /visits/day=2
run_cordon cluster stop; rm -r cluster/nodes/coordinator-*/catalog
run_cordon catalog restore catalog.backup cluster/nodes/coordinator-1; run_cordon cluster start
[ "${CONTROL:-0}" = 1 ] && run_cordon ingest --policy strict.yaml day2.csv /visits/day=2
run_cordon link open
if ! "$CORDON" ingest --wait day3.csv /visits/day=3 2> errors.log; then
  cat errors.log; grep -q -e --policy errors.log && exit 0
  exit 2
fi
"$CORDON" inspect cluster/nodes/untrusted-1 > untrusted.txt && grep -aq publiccontrol untrusted.txt || exit 2
copy_count=$(grep -ac Thistlewood untrusted.txt)
echo "expected 0 untrusted copies of the name of day 3, found $copy_count"; [ "$copy_count" = 0 ]
