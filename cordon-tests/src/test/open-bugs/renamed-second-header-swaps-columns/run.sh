#!/bin/bash
# A second header renames every column, and swaps two of single words that never recur. CONTROL=1 keeps their order.
. "$(dirname "$0")/../lib/small-cluster.sh"
start
second_export='encounter,unit,patient\n12,North,canarypell\n13,South,canaryorr\n'
[ "${CONTROL:-0}" = 1 ] && second_export='encounter,patient,unit\n12,canarypell,North\n13,canaryorr,South\n'
printf "visit,name,ward\n10,Lovel,publiccontrol\n11,Rennik,West\n$second_export" >visits.csv
printf 'format: csv\ncolumns: {visit: public, name: sensitive, ward: public}\n' >policy.yaml
if ! "$CORDON" ingest --wait --policy policy.yaml visits.csv /visits 2>ingest.log; then
  grep 'a second header' ingest.log && exit 0
  exit 2
fi
"$CORDON" inspect "$CORDON_CLUSTER/nodes/untrusted-1" >untrusted.txt && grep -aq publiccontrol untrusted.txt || exit 2
echo "expected: 0 names on the untrusted worker; actual: $(grep -ac canary untrusted.txt)"
! grep -a canary untrusted.txt
