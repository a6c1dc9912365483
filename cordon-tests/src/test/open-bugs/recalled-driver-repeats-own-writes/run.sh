#!/usr/bin/env bash
# Resumes a driver that has failed after its append to a local file.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
echo "jobs: [{name: ledger, jar: job.jar, class: Ledger}]" > night.yaml
run_id=$("$CORDON" batch night.yaml); [ -e ledger ] || exit 2
touch repaired; "$CORDON" batch --resume "$run_id" night.yaml
line_count=$(wc -l < ledger); echo "expected 1 line, found $line_count"; [ "$line_count" = 1 ]
