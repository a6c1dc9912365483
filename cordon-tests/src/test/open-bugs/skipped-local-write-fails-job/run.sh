#!/bin/bash
# The script kills the job's process once. With CONTROL=1 the script is already installed.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
mkdir tools; [ "${CONTROL:-}" ] && echo "mkdir '$W/tools/killed' && kill -9 \$PPID" > tools/check.sh; seq 20 | "$CORDON" fs -put - /in || exit 2
"$CORDON" jar job.jar Install "$W/tools" > job.log 2>&1 && { echo ok; exit 0; }
echo "FAIL: $(grep -m1 failed job.log)"; exit 1
