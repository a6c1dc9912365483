#!/bin/bash
# Resumes a driver that rewrites its log and one that removes a PID file, and explains one that rotates its log. CONTROL=1 has no such files.
source "$(dirname "$0")/../lib/small-cluster.sh"; start; build
[ "${CONTROL:-}" ] || echo 123 | tee log.txt pid.txt > rotation.txt
mkdir inbox; seq 3 > inbox/a; "$CORDON" fs -put inbox /inbox && "$CORDON" fs -put inbox /in || exit 2
echo "jobs: [{name: log, jar: job.jar, class: LocalFiles, args: [log]}, {name: pid, jar: job.jar, class: LocalFiles, args: [pid]}]" > night.yaml
run_id=$("$CORDON" batch night.yaml 2> first.log); grep -q 'transient failure' first.log || exit 2
touch repaired; status=0
"$CORDON" batch --resume "$run_id" night.yaml || status=1
"$CORDON" explain job.jar LocalFiles rotation || status=1
exit $status
