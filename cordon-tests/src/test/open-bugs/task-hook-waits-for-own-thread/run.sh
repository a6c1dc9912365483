#!/bin/bash
# A mapper's shutdown hook joins the task's thread, or throws an Error. With CONTROL=1 the hook only prints.
. "$(dirname "$0")/../lib/small-cluster.sh"
HOOKS='join error'; [ "${CONTROL:-}" = 1 ] && HOOKS=print
build; start; printf 'a\nb\n' > rows.txt; "$CORDON" fs -put rows.txt /rows.txt || exit 2
EXIT_STATUS=0
for hook in $HOOKS; do
  if timeout 90 "$CORDON" jar job.jar CopyRows $hook /rows.txt /out/$hook > job.log 2>&1; then echo "ok $hook"
  else echo "FAIL $hook: $(grep -m1 '^cordon:' job.log)"; EXIT_STATUS=1; fi
done
exit $EXIT_STATUS
