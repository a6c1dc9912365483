#!/bin/bash
# A committer relies on Hadoop's default commit algorithm, version 2. CONTROL=1 sets it to "02", which differs from the default as text.
. "$(dirname "$0")/../lib/small-cluster.sh"
build; start
seq 10 >input.txt; "$CORDON" fs -put input.txt / || exit 2
"$CORDON" jar --reference job.jar ManifestJob input.txt reference "${CONTROL:-0}" || exit 2
"$CORDON" jar --timeout 100 job.jar ManifestJob /input.txt /out "${CONTROL:-0}" || exit 2
expected='part-r-00000 part-r-00001'; actual=$("$CORDON" fs -cat /out/_MANIFEST | xargs)
echo "expected: $expected"; echo "reference: $(xargs <reference/_MANIFEST)"; echo "actual: $actual"; [ "$expected" = "$actual" ]
