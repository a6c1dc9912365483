# Sourced by run.sh. $1 is bin/cordon. Provides a one-machine cluster in a temporary directory, which is removed on exit.
set -u; CORDON=$(readlink -f "$1"); HERE=$(cd "$(dirname "$0")" && pwd); ROOT=$(dirname "$(dirname "$CORDON")")
W=$(mktemp -d); export CORDON_CLUSTER=$W/cluster; cd "$W"; CONTROL=${CONTROL:-0}; background_pids=
trap 'kill $background_pids 2>/dev/null; [ -d "$W/cluster" ] && "$CORDON" cluster stop >/dev/null 2>&1; [ -n "${KEEP:-}" ] || rm -rf "$W"' EXIT
fail_setup() { echo "set-up failed: $*"; exit 2; }
run_cordon() { "$CORDON" "$@" >"$W/last.log" 2>&1 || { cat "$W/last.log"; fail_setup "cordon $*"; }; }
start_cluster() { run_cordon cluster start --trusted "${1:-2}" --untrusted 1 --worker-heap 512m; }
get_pid() { grep -oE '[0-9]+' "$CORDON_CLUSTER/run/$1.pid" | head -1; }
kill_nodes() { local node_id process_id
  for node_id in "$@"; do
    process_id=$(get_pid "$node_id"); kill -9 "$process_id" || fail_setup "$node_id is not running"
    while kill -0 "$process_id" 2>/dev/null; do sleep 0.1; done
  done; }
move_catalogs() { local index; for index in 1 2 3; do mv "$CORDON_CLUSTER/nodes/coordinator-$index/catalog" "$(mktemp -d -p "$W")"; done; }
restore_catalog() { # docs/storage.md, "Backup and restore"
  run_cordon cluster stop; move_catalogs
  run_cordon catalog restore "$1" "$CORDON_CLUSTER/nodes/coordinator-1"; run_cordon cluster start; }
compare_results() { echo "expected: $1"; echo "actual:   $2"; [ "$1" = "$2" ]; }
