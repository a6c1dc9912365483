#!/usr/bin/env bash
# A restore is complete: every worker was read, and the link is open. Later one coordinator gets a new disk, and after its
# return one of three workers stops. CONTROL=1 leaves out the restore.
source "$(dirname "$0")/../lib/restored-cluster.sh"
start_cluster 3
printf 'format: csv\ncolumns: {name: sensitive, department: public}\n' > policy.yaml
printf 'name,department\nZebulon Quillfeather,ICU\n' > day1.csv
run_cordon ingest --policy policy.yaml day1.csv /data
run_cordon catalog backup catalog.backup
[ "$CONTROL" = 1 ] || restore_catalog catalog.backup
run_cordon audit --access; run_cordon link open
kill_nodes coordinator-3; rm -r cluster/nodes/coordinator-3/{catalog,audit,link}; run_cordon cluster start
kill_nodes trusted-3
"$CORDON" audit --access > /dev/null; access_status=$?
"$CORDON" audit --path /data > /dev/null; path_status=$?
compare_results "exit statuses 0 0" "exit statuses $access_status $path_status"
