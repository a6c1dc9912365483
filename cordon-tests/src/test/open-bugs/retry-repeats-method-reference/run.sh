#!/usr/bin/env bash
# A reducer appends to a local file through a method reference. The first time, its subprocess then kills the job's process.
source "$(dirname "$0")/../lib/small-cluster.sh"
start; build
mkdir in; echo line > in/a; "$CORDON" fs -put in /in || exit 2
echo "mkdir '$PWD/killed' && kill -9 \$PPID" > kill.sh
"$CORDON" jar job.jar Spool "$PWD/kill.sh" "$PWD/spool"
[ -e spool ] || exit 2
row_count=$(wc -l < spool); echo "expected 1 row, found $row_count"; [ "$row_count" = 1 ]
