#!/bin/bash
# A conditional copy of the fields that moves none of them makes a filter on a public column count as sensitive.
source "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
build; start
printf 'format: csv\ncolumns: {mrn: sensitive, ward: public, status: public}\n' >policy.yaml
{ echo mrn,ward,status; for index in $(seq 1000 1999); do printf 'MR1%d,ICU,open\nMR2%d,ER,closed\n' $index $index; done; } >visits.csv
run_cordon ingest --wait --policy policy.yaml visits.csv /visits
MAPPERS="Padding Trimming NullForEmpty"; [ "${CONTROL:-0}" = 1 ] && MAPPERS=Control
TRUSTED_MAPPERS=
for mapper in $MAPPERS; do
  "$CORDON" explain --json job.jar WardCount $mapper /visits /out >plan.json 2>>commands.log || exit 2
  grep -q '"maps_untrusted" : true' plan.json || { TRUSTED_MAPPERS+=" $mapper"; }
done
echo "expected: no mapper stays inside"
echo "actual:${TRUSTED_MAPPERS:- none}"
[ -z "$TRUSTED_MAPPERS" ]
