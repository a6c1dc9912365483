#!/usr/bin/env bash
# One of five coordinators is paused until the leader has retired it. Two others then die together, and it resumes.
# CONTROL=1 omits the pause.
source "$(dirname "$0")/../lib/small-cluster.sh"
process_ids=()
trap '{ kill -9 "${process_ids[@]}"; wait; } 2>/dev/null; rm -rf "$W"' EXIT
fail_setup() { echo "set-up failed: $1"; tail -n 5 coordinator-*.out secrets/nodes/*/node.log; exit 2; }
wait_until() { # timeout in seconds, command...
  local deadline=$((SECONDS + $1)); shift
  until "$@"; do [ $SECONDS -lt $deadline ] || return 1; sleep 1; done; }
are_coordinators_up() { [ "$("$CORDON" cluster status 2>/dev/null | grep -c '^coordinator-.* UP')" = 5 ]; }

network=127.$((100 + RANDOM % 100)).$((RANDOM % 256))
cat > cluster.yaml <<END
coordinators: [$(printf "\"$network.%d:24500\", " 1 2 3 4 5)]
gateways: ["$network.1:24502"]
trusted: {threads: 1, hosts: ["$network.1:24503", "$network.2:24503"]}
untrusted: {threads: 1, hosts: ["$network.6:24503"]}
END
"$CORDON" deploy cluster.yaml secrets >/dev/null || fail_setup "cordon deploy"
export CORDON_CLUSTER=$W/secrets
class_path="$ROOT/lib/*"; [ -d "$ROOT/lib" ] || class_path=$(< "$ROOT/cordon-cli/target/cordon-cli.classpath")
for index in 1 2 3 4 5; do
  "$("$ROOT/bin/find-jdk")/bin/java" -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \
    -XX:SoftRefLRUPolicyMSPerMB=100000000 -cp "$class_path" dev.cordon.coordinator.server.CoordinatorMain \
    "$W/secrets/nodes/coordinator-$index" > "coordinator-$index.out" 2>&1 &
  process_ids[index]=$!
done
wait_until 120 are_coordinators_up || fail_setup "the coordinators are not UP"
"$CORDON" fs -mkdir /acknowledged || fail_setup "cordon fs -mkdir"

if [ "${CONTROL:-0}" != 1 ]; then
  kill -STOP "${process_ids[5]}"
  wait_until 120 grep -q 'coordinator-5 is stopped or silent' secrets/nodes/*/node.log || fail_setup "coordinator-5 still votes"
  [ "$(cat secrets/nodes/*/node.log | grep -c 'is stopped or silent')" = 1 ] || fail_setup "another voter was retired"
  ! grep -q 'votes again' secrets/nodes/*/node.log || fail_setup "the retirement preceded the pause"
fi
{ kill -9 "${process_ids[1]}" "${process_ids[2]}"; wait "${process_ids[1]}" "${process_ids[2]}"; } 2>/dev/null
unset 'process_ids[1]' 'process_ids[2]'
kill -CONT "${process_ids[5]}"

echo "expected: three of five coordinators, none of which has restarted, elect a leader"
wait_until 15 timeout 20 "$CORDON" fs -test -e /acknowledged && exit 0
for process_id in "${process_ids[@]}"; do kill -0 "$process_id" || fail_setup "a third coordinator has exited"; done
echo "actual:   no leader"; exit 1
