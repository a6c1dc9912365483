#!/usr/bin/env bash
# A reducer's process is killed after it has created a local marker. CONTROL=1 has no kill.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
echo line | "$CORDON" fs -put - /in || exit 2
[ "${CONTROL:-}" ] && mkdir killed
"$CORDON" jar job.jar Header "$W" || { [ -e marker ] && exit 0; exit 2; }
output=$("$CORDON" fs -cat /out/part-r-00000) || exit 2
echo "expected 'header', found '$output'"; [ "$output" = header ]
