#!/usr/bin/env bash
# gateway-1 has lost its route to the link, and gateway-2 its route to one of three trusted workers.
# CONTROL=1 keeps the routes of gateway-2.
source "$(dirname "$0")/../lib/small-cluster.sh"
command -v python3 > /dev/null || exit 2
socket_pid=
trap 'kill $socket_pid 2> /dev/null; "$CORDON" cluster stop > /dev/null 2>&1; rm -rf "$W"' EXIT
"$CORDON" cluster start --trusted 3 --untrusted 1 --worker-heap 512m > /dev/null 2>&1 || exit 2
# A bound socket that does not listen refuses connections, as a firewall would.
python3 -uc 'import socket, time; bound = socket.socket(); bound.bind(("127.0.0.1", 0)); print(bound.getsockname()[1]); time.sleep(900)' > port & socket_pid=$!
until [ -s port ]; do sleep 0.1; done
cut_route() { # GATEWAY_ID MEMBER_ID
  sed -i -E "s/^(member\.$2\.port=).*/\1$(cat port)/; s/^(member\.$2\.host=).*/\1127.0.0.1/" "cluster/nodes/$1/node.properties"; }
sed -i "s/^link_proxy=.*/link_proxy=127.0.0.1:$(cat port)/" cluster/nodes/gateway-1/node.properties
[ "${CONTROL:-}" = 1 ] || cut_route gateway-2 trusted-3
kill -KILL "$(cat cluster/run/gateway-1.pid)" "$(cat cluster/run/gateway-2.pid)"; sleep 2
timeout 40 "$CORDON" cluster start > /dev/null 2>&1 || exit 2
sleep 18
printf 'format: csv\ncolumns: {mrn: sensitive, amount: public}\n' > policy.yaml
mkdir visits; for index in {1..9}; do printf 'mrn,amount\nMRN%07d,%d\n' $index $index > visits/$index.csv; done
timeout -k 5 40 "$CORDON" ingest --wait --policy policy.yaml visits /visits > ingest.log 2>&1; status=$?
"$CORDON" cluster status | grep -E 'gateway|untrusted'; "$CORDON" pool status; tail -1 ingest.log
echo "expected: gateway-2 uploads from the other replicas, and ingest --wait exits with 0"
echo "actual:   it exits with $status (124: after 40 s)"
[ $status = 0 ]
