#!/usr/bin/env bash
# A name within a labeled map leaves in another subject's note if ingest does not parse the map's notation.
# CONTROL=1 writes each map as kin=NAME&role=wife.
source "$(dirname "$0")/../lib/small-cluster.sh"; start
names=(Drevany Krasnik Okonkwo Vexworth Thistlewood)
formats=('kin = %s role = wife' '":kin=>""%s"", :x=>1"' 'kin=%s#role=wife' 'kin\003%s\002role\003wife' 'https://localhost/contacts?kin=%s&role=wife')
printf 'format: csv\nsubject: id\ncolumns: {id: sensitive, contacts: sensitive, note: scan}\n' > policy.yaml
printf 'id,contacts,note\nP80000,,publiccontrol\n' > visits.csv
for index in "${!names[@]}"; do
  format=${formats[index]}; [ "${CONTROL:-0}" = 1 ] && format='kin=%s&role=wife'
  printf "P7000$index,$format,stable\nP80000,,Mrs %s called\n" "${names[index]}" "${names[index]}" >> visits.csv
done
"$CORDON" ingest --wait --policy policy.yaml visits.csv /visits || exit 2
"$CORDON" inspect "$CORDON_CLUSTER/nodes/untrusted-1" > untrusted.txt && grep -aq publiccontrol untrusted.txt || exit 2
leaked_names=$(printf '%s\n' "${names[@]}" | grep -aoFf - untrusted.txt | sort -u | xargs)
echo "expected no name on the untrusted worker, found '$leaked_names'"; [ -z "$leaked_names" ]
