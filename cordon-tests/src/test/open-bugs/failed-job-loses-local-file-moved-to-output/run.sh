#!/usr/bin/env bash
# A mapper copies a local file into the output directory and deletes it, and the reducer fails. CONTROL=1 moves it to another directory.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
echo line | "$CORDON" fs -put - /in || exit 2
echo LAB > labs.txt; target=/out/labs.txt
[ "${CONTROL:-}" ] && target=/raw/labs.txt
"$CORDON" jar job.jar Collect /in /out "$W/labs.txt" "$target" > job.log 2>&1
[ -e labs.txt ] && exit 0
grep -q 'malformed record' job.log || exit 2
output=$("$CORDON" fs -cat "$target")
echo "expected 'LAB', found '$output'"; [ "$output" = LAB ]
