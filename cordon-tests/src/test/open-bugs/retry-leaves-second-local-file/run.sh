#!/usr/bin/env bash
# A reducer creates a local file with a random name, and then a temporary file, which restarts the job.
source "$(dirname "$0")/../lib/small-cluster.sh"
start; build
mkdir in spool; echo line > in/a; "$CORDON" fs -put in /in || exit 2
"$CORDON" jar job.jar Spool "$PWD/spool" || exit 2
file_count=$(ls spool | wc -l); echo "expected 1 file, found $file_count"; [ "$file_count" = 1 ]
