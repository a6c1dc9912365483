#!/usr/bin/env bash
# The mapper compares getCacheFiles() with the file: URI that the driver added. CONTROL=1 omits the comparison.
source "$(dirname "$0")/../lib/small-cluster.sh"
start; build
echo ICU > exclusions.txt; printf 'ER\nICU\n' | "$CORDON" fs -put - /visits.txt || exit 2
"$CORDON" jar job.jar Lookup /visits.txt /output "file:$W/exclusions.txt" "${CONTROL:-0}" || exit 2
wards=$("$CORDON" fs -cat '/output/part*' | cut -f2 | xargs); echo "expected ER, found $wards"; [ "$wards" = ER ]
