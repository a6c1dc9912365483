#!/bin/bash
# A driver closes a writer over System.out, in the JVM that it shares with its batch. With CONTROL=1 it only prints.
. "$(dirname "$0")/../lib/small-cluster.sh"
FIRST=close; [ "${CONTROL:-}" = 1 ] && FIRST=print
build; start
cat > night.yaml <<END
jobs:
  - {name: first, jar: job.jar, class: PrintSummary, args: [$FIRST]}
  - {name: second, jar: job.jar, class: PrintSummary, args: [print], after: [first]}
  - {name: third, jar: job.jar, class: PrintSummary, args: [fail], after: [first]}
END
"$CORDON" batch night.yaml > batch.log 2>&1; cat batch.log
grep -q 'later summary' batch.log && grep -q 'the input is missing' batch.log || { echo 'FAIL: output and errors are lost'; exit 1; }
