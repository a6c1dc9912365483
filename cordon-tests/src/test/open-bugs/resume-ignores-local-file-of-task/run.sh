#!/usr/bin/env bash
# A local file that a reducer reads is corrected before a resume. CONTROL=1 starts a new run instead.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
echo line | "$CORDON" fs -put - /in || exit 2
echo "jobs: [{name: rate, jar: job.jar, class: Rate, args: ['$W']}]" > night.yaml
echo 1 > rate; run_id=$("$CORDON" batch night.yaml) || exit 2
option=--resume=$run_id; [ "${CONTROL:-}" ] && option=--replace-output
echo 20 > rate; "$CORDON" batch "$option" night.yaml || exit 2
output=$("$CORDON" fs -cat /out/part-r-00000) || exit 2
echo "expected 20, found $output"; [ "$output" = 20 ]
