#!/usr/bin/env bash
# After a restore the operator repeats the lost ingest, takes a backup, and opens the link. That backup is restored later, and
# lacks no change. CONTROL=1 takes it after `link open`.
source "$(dirname "$0")/../lib/restored-cluster.sh"
start_cluster
printf 'format: csv\ncolumns: {name: sensitive, department: public}\n' > policy.yaml
printf 'name,department\nZebulon Quillfeather,ICU\n' > day1.csv
run_cordon catalog backup first.backup
run_cordon ingest --policy policy.yaml day1.csv /data
restore_catalog first.backup
run_cordon ingest --policy policy.yaml day1.csv /data
[ "$CONTROL" = 1 ] && run_cordon link open
run_cordon catalog backup second.backup
run_cordon link open
restore_catalog second.backup
run_cordon link open; cat last.log
compare_results "0 paths held" "$(grep -c '^Held' last.log) paths held"
