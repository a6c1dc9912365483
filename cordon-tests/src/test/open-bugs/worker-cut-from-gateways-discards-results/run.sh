#!/bin/bash
# One of three trusted workers cannot connect to either gateway, while all other routes work. The two others hold every block and reach
# the gateways, so they must take the untrusted results. CONTROL=1 cuts nothing.
# Needs root, nft and setpriv. The firewall rule exists only in this script's own network namespace.
[ -n "${HAS_OWN_NAMESPACE:-}" ] || HAS_OWN_NAMESPACE=1 exec unshare --net "$0" "$@"
ip link set lo up || exit 2
. "$(dirname "$0")/../lib/small-cluster.sh"
run_cordon() { "$CORDON" "$@" >>commands.log 2>&1 || { echo "failed: cordon $*"; tail -5 commands.log; exit 2; }; }
build; run_cordon cluster start --trusted 3 --untrusted 1 --worker-heap 384m
# A firewall rule recognizes the worker's sockets by its group ID.
kill -9 "$(cat cluster/run/trusted-1.pid)"; sleep 1
setpriv --regid=5100 --clear-groups "$CORDON" cluster start-node trusted-1 >/dev/null || exit 2
run_cordon cluster start
awk 'BEGIN { srand(1); print "id,mrn,account,charge"
  for (row = 0; row < 500000; row++) printf "%d,MRN%07d,AC-%d-x,%d\n", row, 1000000 + rand() * 3000, rand() * 50000, rand() * 100000 }' > stays.csv
printf 'format: csv\nblock_megabytes: 1\ncolumns: {id: public, mrn: sensitive, account: public, charge: public}\n' > policy.yaml
run_cordon ingest --wait --policy policy.yaml stays.csv /stays
ports=$(sed -n 's/^member\.gateway-.\.port=//p' cluster/node.properties | paste -sd,)
[ "${CONTROL:-0}" = 1 ] || nft -f - <<RULES || exit 2
table ip faults {
  chain marks { type filter hook output priority 0; meta skgid 5100 tcp dport { $ports } meta mark set 1; }
  chain cuts { type filter hook input priority 0; meta mark 1 meta l4proto tcp reject with tcp reset; }
}
RULES
"$CORDON" jar --no-reuse --timeout 120 --placement untrusted job.jar ChargesByAccount /stays /out 2>&1 | tail -1
"$CORDON" job report 1 > report.txt || exit 2
sed -n '/^attempts_failed/p; /^placement_reasons/,/^counters/{/^  -/p}' report.txt
outside_count=$(sed -n 's/^rows_mapped_untrusted: //p' report.txt)
echo "expected: at least 450000 of 500000 rows are mapped outside, and the merge is not recomputed"
echo "actual:   $outside_count rows; recomputed merges: $(grep -c 'held partials were recomputed' report.txt)"
[ "$outside_count" -ge 450000 ] && ! grep -q 'held partials were recomputed' report.txt
