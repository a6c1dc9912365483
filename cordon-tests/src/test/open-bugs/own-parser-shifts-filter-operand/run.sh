#!/usr/bin/env bash
# The job's own parser drops empty fields, so its filter meets the sensitive column in rare rows. The pattern may leave.
source "$(dirname "$0")/../lib/small-cluster.sh"; build; start
printf 'format: csv\ncolumns: {ward: public, complaint: public, diagnosis: sensitive}\n' > policy.yaml
{ echo ward,complaint,diagnosis; for _ in $(seq 5000); do echo ICU,fever,OPRZ2.4; done; echo PSYCH,,OPRQ7.1; } > visits.csv
"$CORDON" ingest --wait --policy policy.yaml visits.csv /visits || exit 2
"$CORDON" explain job.jar CohortCount /visits /out > explanation.txt || exit 2
grep 'Map:' explanation.txt || exit 2
grep -q 'such a filter and its operands stay inside' explanation.txt || ! grep -q 'may run in the untrusted' explanation.txt
