#!/bin/bash
# Plain string columns named member1 and member2 count as a union's branches, so a later file with one more column is refused. CONTROL=1 names them person1 and person2.
. "$(dirname "$0")/../lib/small-cluster.sh"
cp "$HERE"/day?.avro . # day1 has the strings ward, member1 and member2; day2 adds the int x
printf 'format: avro\ncolumns: {ward: public, member1: sensitive, member2: sensitive}\n' >policy.yaml
[ "${CONTROL:-0}" = 0 ] || LC_ALL=C sed -i s/member/person/g day?.avro policy.yaml
start
"$CORDON" ingest --policy policy.yaml day1.avro /data/households || exit 2
"$CORDON" ingest day2.avro /data/households; status=$?
echo "expected: the second ingest exits with 0; actual: $status"
[ $status = 0 ]
