#!/bin/bash
# The relative path restarts the job in a process of its own. With CONTROL=1 it is absolute.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
mkdir export; seq 20 | "$CORDON" fs -put - /in || exit 2
"$CORDON" jar job.jar Export "$W/export/header" "${CONTROL:+$W/export/}scratch" "$W/export/summary" > job.log 2>&1 && { echo ok; exit 0; }
echo "FAIL: $(grep -m1 failed job.log)"; exit 1
