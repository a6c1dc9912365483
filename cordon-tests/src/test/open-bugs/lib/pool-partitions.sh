# Helper functions for partitions within the untrusted pool. Sourced after small-cluster.sh, in a network namespace of the script's own.
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
# start_pool UNTRUSTED_COUNT [OPTION...]: untrusted-N runs with the group ID 5000 + N, by which a firewall rule recognizes its sockets.
start_pool() {
  untrusted_count=$1; shift
  run_cordon cluster start --trusted "${TRUSTED_COUNT:-2}" --untrusted "$untrusted_count" --worker-heap 384m "$@"
  local index process_id
  for index in $(seq "$untrusted_count"); do
    process_id=$(cat "cluster/run/untrusted-$index.pid"); kill "$process_id"
    while [ -e "/proc/$process_id" ] && ! grep -q '^State:.Z' "/proc/$process_id/status" 2>/dev/null; do sleep 0.1; done
    setpriv --regid=$((5000 + index)) --clear-groups "$CORDON" cluster start-node "untrusted-$index" >/dev/null || exit 2
  done
  run_cordon cluster start
}
get_port() { sed -n "s/^member.$1.port=//p" "cluster/nodes/${2:-$1}/node.properties"; }
# cut_routes SOURCE_INDEX:TARGET_INDEX...: drops the packets of the connections that untrusted-SOURCE_INDEX opens to untrusted-TARGET_INDEX.
cut_routes() {
  local route rules=
  for route in "$@"; do rules+="meta skgid $((5000 + ${route%:*})) tcp dport $(get_port "untrusted-${route#*:}") meta mark set 1; "; done
  nft -f - <<RULES || exit 2
add table ip faults
delete table ip faults
table ip faults {
  chain marks { type filter hook output priority 0; $rules }
  chain cuts { type filter hook input priority 0; meta mark 1 ${VERDICT:-drop}; }
}
RULES
}
get_group_leader_index() { cat cluster/nodes/gateway-*/node.log | grep 'is attached in epoch' | sort | tail -1 | sed 's/.*led by untrusted-//'; }
count_attachments() { cat cluster/nodes/gateway-*/node.log | grep -c 'is attached in epoch'; }
get_upload_bytes() { "$CORDON" link status 2>/dev/null | awk '$1 ~ /^gateway-/ && $2 == "uploads" { sum += $3 } END { print sum + 0 }'; }
count_blocks() { find "cluster/nodes/untrusted-$1/blocks" -type f ! -name '*.part' | wc -l; }
# write_table ROW_COUNT SEED
write_table() {
  awk -v row_count="$1" -v seed="$2" 'BEGIN { srand(seed); print "id,mrn,account,charge"
    for (row = 0; row < row_count; row++) printf "%d,MRN%07d,AC-%d-x,%d\n", row, 1000000 + rand() * 3000, rand() * 50000, rand() * 100000 }'
}
printf 'format: csv\nblock_megabytes: 1\ncolumns: {id: public, mrn: sensitive, account: public, charge: public}\n' > policy.yaml
