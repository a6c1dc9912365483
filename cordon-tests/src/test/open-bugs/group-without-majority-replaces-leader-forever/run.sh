#!/bin/bash
# The three untrusted workers of a group cannot reach each other, while the gateways reach them all. The group must settle on
# one leader, which then holds every block.
# CONTROL=1 cuts only untrusted-3 from the two others.
# Needs root, nft and setpriv. The firewall rules exist only in this script's own network namespace.
[ -n "${HAS_OWN_NAMESPACE:-}" ] || HAS_OWN_NAMESPACE=1 exec unshare --net "$0" "$@"
ip link set lo up || exit 2
. "$(dirname "$0")/../lib/small-cluster.sh"; . "$HERE/../lib/pool-partitions.sh"
start_pool 3 --link-rate 1mbit --link-delay 20ms
write_table 400000 1 > stays.csv
if [ "${CONTROL:-0}" = 1 ]; then cut_routes 1:3 2:3 3:1 3:2; else cut_routes 1:2 1:3 2:1 2:3 3:1 3:2; fi
sleep 10
timeout 150 "$CORDON" ingest --wait --policy policy.yaml stays.csv /stays 2>&1 | tail -1; echo "ingest --wait exits with ${PIPESTATUS[0]}"
initial_count=$(count_attachments); sleep 45; leader_count=$(($(count_attachments) - initial_count))
"$CORDON" pool status | tee status.txt
pending_count=$(sed -n 's/^Blocks pending upload: \([0-9]*\).*/\1/p' status.txt); [ -n "$pending_count" ] || exit 2
cat cluster/nodes/gateway-*/node.log | grep 'is detached' | sort | tail -2
echo "blocks on each worker: $(count_blocks 1) $(count_blocks 2) $(count_blocks 3); uploaded bytes: $(get_upload_bytes)"
echo "expected: in the 45 s after 'ingest --wait', at most 1 new leader, and then no block is pending"
echo "actual:   $leader_count new leaders, and $pending_count blocks are pending"
[ $leader_count -le 1 ] && [ "$pending_count" = 0 ]
