#!/usr/bin/env bash
# A reducer's subprocess appends to a local file. The first time, it then kills the job's process.
source "$(dirname "$0")/../lib/small-cluster.sh"
start; build
mkdir in; echo line > in/a; "$CORDON" fs -put in /in || exit 2
echo "echo row >> '$PWD/spool'; mkdir '$PWD/killed' && kill -9 \$PPID" > append.sh
"$CORDON" jar job.jar Spool "$PWD/append.sh"
[ -e spool ] || exit 2
row_count=$(wc -l < spool); echo "expected 1 row, found $row_count"; [ "$row_count" = 1 ]
