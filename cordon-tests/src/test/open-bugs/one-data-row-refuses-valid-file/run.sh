#!/bin/bash
# One ordinary record refuses a valid CSV file whose header is its first line.
. "$(dirname "$0")/../lib/small-cluster.sh"
start
PAYER=Patient; RESULT=negative; CODE=Other; [ "${CONTROL:-0}" = 1 ] && { PAYER=Self; RESULT=0.5; CODE=Misc; }
write_rows() { for index in $(seq 10 39); do printf "$1\n" $index; done; }
printf 'format: csv\ncolumns: {ward: public}\n' >results.yaml
{ echo name,ward,result; echo "Zed Moor,ICU,$RESULT"; write_rows 'Ada Lovel,ER,%s.5'; } >results.csv
printf 'format: csv\ndefault: public\ncolumns: {patient: sensitive}\n' >payments.yaml
{ echo patient,payer,amount; echo "Zed Moor,$PAYER,120"; write_rows 'Ada Lovel,Insurer,1%s'; } >payments.csv
printf 'format: csv\ncolumns: {ward: public, code: public}\n' >codes.yaml
{ echo name,ward,code,other; write_rows 'Ada Lovel,ER,E%s,no'; echo "Zed Moor,ER,$CODE,yes"; write_rows 'Bo Rennik,ER,J%s,no'; } >codes.csv
refused_count=0
for table in results payments codes; do
  "$CORDON" ingest --policy $table.yaml $table.csv /$table || refused_count=$((refused_count + 1))
done
echo "expected: 0 of 3 files refused; actual: $refused_count"
[ $refused_count = 0 ]
