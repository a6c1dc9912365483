#!/bin/bash
# The members of a group cannot connect to its leader, while the leader and the gateways can connect to everyone. The three others
# reach each other, so each block must get two replicas. CONTROL=1 blocks the connections to a member that does not lead.
# Needs root, nft and setpriv. The firewall rules exist only in this script's own network namespace.
[ -n "${HAS_OWN_NAMESPACE:-}" ] || HAS_OWN_NAMESPACE=1 exec unshare --net "$0" "$@"
ip link set lo up || exit 2
. "$(dirname "$0")/../lib/small-cluster.sh"; . "$HERE/../lib/pool-partitions.sh"
start_pool 4
write_table 300000 1 > stays.csv
leader_index=$(get_group_leader_index); blocked_index=$leader_index
[ "${CONTROL:-0}" != 1 ] || blocked_index=$((leader_index % 4 + 1))
cut_routes $(for index in 1 2 3 4; do [ $index = $blocked_index ] || echo "$index:$blocked_index"; done)
timeout 120 "$CORDON" ingest --wait --policy policy.yaml stays.csv /stays 2>&1 | tail -1
count_single_replicas() { find cluster/nodes/untrusted-*/blocks -type f ! -name '*.part' -printf '%f\n' | sort | uniq -u | wc -l; }
deadline=$((SECONDS + 60)); while [ "$(count_single_replicas)" != 0 ] && [ $SECONDS -lt $deadline ]; do sleep 2; done
single_count=$(count_single_replicas)
"$CORDON" pool status
echo "blocks on each worker: $(for index in 1 2 3 4; do count_blocks $index; done | xargs)"
echo "expected: within 60 s, no block has only one replica"
echo "actual:   $single_count blocks have only one"
[ "$single_count" != 0 ] || exit 0
upload_bytes=$(get_upload_bytes); kill -9 "$(cat "cluster/run/untrusted-$leader_index.pid")"; sleep 25
echo "uploaded bytes: $upload_bytes before that one worker is killed, and $(get_upload_bytes) afterwards"
exit 1
