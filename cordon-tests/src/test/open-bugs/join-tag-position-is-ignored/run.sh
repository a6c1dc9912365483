#!/usr/bin/env bash
# A combiner's operand leaves if the mapper emits it as a default value. CONTROL=1 emits no word with the sensitive field.
. "$(dirname "$0")/../lib/small-cluster.sh"
start; build
{ echo diagnosis,ward; seq -f 'OPRZ%07g,north' 5000; } > visits.csv
printf 'format: csv\ncolumns: {diagnosis: sensitive, ward: public}\n' > policy.yaml
"$CORDON" ingest --wait --policy policy.yaml visits.csv /visits || exit 2
MAPPER=SuffixMapper; [ "${CONTROL:-0}" = 1 ] && MAPPER=PlainMapper
"$CORDON" jar --placement untrusted --no-reuse job.jar CohortCount $MAPPER /visits /out > job.log 2>&1 || exit 2
share=$(grep -o '[0-9]*% of rows' job.log) || exit 2
echo "$MAPPER: expected 0% of rows outside; actual $share"
[ "$share" = '0% of rows' ]
