#!/bin/bash
# An item of a labeled array or object is not decoded as a whole field is. CONTROL=1 labels the same item as the whole field.
. "$(dirname "$0")/../lib/small-cluster.sh"
start
# print_row VALUE CONTROL_VALUE NOTE
row_count=0
print_row() { local value=$1; [ "${CONTROL:-0}" = 1 ] && value=$2; echo "P$((700000 + ++row_count)),publiccontrol,\"${value//\"/\"\"}\",canary $3"; }
{ echo patient_id,ward,items,note
print_row '{"name":"Oswin Pellinore","dob":"1952-07-19T00:00:00.000Z"}' 1952-07-19T00:00:00.000Z 'born 1952-07-19'
print_row '["1961-03-14T00:00:00","1963-05-17T00:00:00"]' 1961-03-14T00:00:00 'born 1961-03-14'
print_row '[np.int64(53819234), np.int64(53819777)]' 'np.int64(53819234)' 'record 53819234'
print_row "[np.str_('Q78.41'), np.str_('Z29.76')]" "np.str_('Q78.41')" 'diagnosis Q78.41'
print_row "[Decimal('63819234'), Decimal('63819777')]" "Decimal('63819234')" 'record 63819234'
print_row '[4837.0, 9122.0]' 4837.0 'number 4837'
print_row 'Ana Muñozar;Eva Peñalor' 'Ana Muñozar' 'Ana Mu?ozar called'
} >visits.csv
printf 'format: csv\nsubject: patient_id\ncolumns: {patient_id: sensitive, ward: public, items: sensitive, note: scan}\n' >policy.yaml
"$CORDON" ingest --wait --policy policy.yaml visits.csv /visits || exit 2
"$CORDON" inspect "$CORDON_CLUSTER/nodes/untrusted-1" >untrusted.txt && grep -aq publiccontrol untrusted.txt || exit 2
echo "expected: 0 notes on the untrusted worker; actual: $(grep -ac canary untrusted.txt) of $row_count"
! grep -a canary untrusted.txt
