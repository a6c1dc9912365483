#!/bin/bash
# No item of a comma-separated list is labeled if one item is an ICD-9 or CPT code, or is empty. CONTROL=1 separates the same items with semicolons.
. "$(dirname "$0")/../lib/small-cluster.sh"
start
# print_row VALUE CONTROL_VALUE NOTE
row_count=0
print_row() { local value=$1; [ "${CONTROL:-0}" = 1 ] && value=$2; echo "P$((700000 + ++row_count)),publiccontrol,\"${value//\"/\"\"}\",canary $3"; }
{ echo patient_id,ward,items,note
for row in '250.13,401.97 250.13' '99213,93017 93017' 'V58.67,250.02 V58.67' 'Q87.41,Z21.77, Q87.41' 'q85.43,z23.79 q85.43' 'Q84.44,NA Q84.44' '483920,483977 483977'; do
  set -- $row; print_row "$1" "${1//,/;}" "$2"
done
} >visits.csv
printf 'format: csv\nsubject: patient_id\ncolumns: {patient_id: sensitive, ward: public, items: sensitive, note: scan}\n' >policy.yaml
"$CORDON" ingest --wait --policy policy.yaml visits.csv /visits || exit 2
"$CORDON" inspect "$CORDON_CLUSTER/nodes/untrusted-1" >untrusted.txt && grep -aq publiccontrol untrusted.txt || exit 2
echo "expected: 0 notes on the untrusted worker; actual: $(grep -ac canary untrusted.txt) of $row_count"
! grep -a canary untrusted.txt
