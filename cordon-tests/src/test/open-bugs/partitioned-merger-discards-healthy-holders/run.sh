#!/bin/bash
# One of four untrusted workers cannot connect to its peers, while they, and so its leader, can connect to it. Every holder is healthy
# and reachable for three workers, so merges must not be recomputed inside. CONTROL=1 cuts nothing.
# Needs root, nft and setpriv. The firewall rules exist only in this script's own network namespace.
[ -n "${HAS_OWN_NAMESPACE:-}" ] || HAS_OWN_NAMESPACE=1 exec unshare --net "$0" "$@"
ip link set lo up || exit 2
. "$(dirname "$0")/../lib/small-cluster.sh"; . "$HERE/../lib/pool-partitions.sh"
build; start_pool 4
write_table 700000 1 > stays.csv
run_cordon ingest --wait --policy policy.yaml stays.csv /stays
cut_index=$(($(get_group_leader_index) == 1 ? 2 : 1))
[ "${CONTROL:-0}" = 1 ] || cut_routes $(for index in 1 2 3 4; do [ $index = $cut_index ] || echo "$cut_index:$index"; done)
for index in 1 2 3; do "$CORDON" jar --no-reuse --timeout 120 --placement untrusted job.jar ChargesByAccount /stays /out/$index 2>&1 | tail -1; done
cat cluster/nodes/coordinator-*/node.log | grep -o 'Job [0-9]* \(merges\|recomputes\) .*' > merges.txt; cat merges.txt
"$CORDON" job report 3 --json | grep -A1 placement_reasons
grep -q ' merges ' merges.txt || exit 2
read -r held_count recomputed_count < <(awk '$3 == "merges" { held[$2] = $4 + $NF; recomputed[$2] = $NF }
  END { for (job in held) { held_sum += held[job]; recomputed_sum += recomputed[job] } print held_sum, recomputed_sum }' merges.txt)
echo "expected: at most the partials of untrusted-$cut_index, about a quarter, are recomputed inside"
echo "actual:   $recomputed_count of $held_count"
[ $((2 * recomputed_count)) -le "$held_count" ]
