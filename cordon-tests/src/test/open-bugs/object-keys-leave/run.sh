#!/bin/bash
# A one-word key of a labeled object is sought only in its own subject's fields. CONTROL=1 makes the name a value.
. "$(dirname "$0")/../lib/small-cluster.sh"
start
relatives='{""Drevany"": ""wife""}'
[ "${CONTROL:-0}" = 1 ] && relatives='{""wife"": ""Drevany""}'
cat >visits.csv <<CSV
patient_id,ward,relatives,note
P700001,publiccontrol,"$relatives",no visitor
P700002,publiccontrol,,canary Drevany called
CSV
printf 'format: csv\nsubject: patient_id\ncolumns: {patient_id: sensitive, ward: public, relatives: sensitive, note: scan}\n' >policy.yaml
"$CORDON" ingest --wait --policy policy.yaml visits.csv /visits || exit 2
"$CORDON" inspect "$CORDON_CLUSTER/nodes/untrusted-1" >untrusted.txt && grep -aq publiccontrol untrusted.txt || exit 2
echo "expected: 0 notes on the untrusted worker; actual: $(grep -ac canary untrusted.txt)"
! grep -a canary untrusted.txt
