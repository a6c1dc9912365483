#!/bin/bash
# A flattener writes an empty list as "labels":[] and any other as "labels.0". The second is not read as a label. CONTROL=1 leaves the list unflattened.
. "$(dirname "$0")/../lib/small-cluster.sh"
printf 'format: jsonl\nlabel_column: meta.labels\ncolumns: {ward: public, diagnosis: public}\n' >policy.yaml
cat >visits.jsonl <<'END'
{"ward":"EAST","diagnosis":"sprain","meta.labels":[]}
{"ward":"EAST","diagnosis":"schizophrenia","meta.labels.0":"diagnosis"}
END
[ "${CONTROL:-0}" = 0 ] || sed -i 's/labels.0":"diagnosis"/labels":["diagnosis"]/' visits.jsonl
start
"$CORDON" ingest --wait --policy policy.yaml visits.jsonl /data/visits || exit 2
"$CORDON" inspect cluster/nodes/untrusted-1 | grep -a EAST | tee rows.txt; [ -s rows.txt ] || exit 2
echo "expected: 0 copies of the labeled diagnosis outside; actual: $(grep -c schizophrenia rows.txt)"
! grep -q schizophrenia rows.txt
