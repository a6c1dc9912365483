#!/bin/bash
# One driver calls hflush on its log, while another reads unchanged files of the same directory. CONTROL=1 calls flush.
. "$(dirname "$0")/../lib/small-cluster.sh"
FLUSH=hflush; [ "${CONTROL:-}" = 1 ] && FLUSH=flush
build; start; mkdir status; echo a > status/a.txt; echo z > status/z.txt; "$CORDON" fs -put status /status || exit 2
"$CORDON" jar job.jar StatusFiles $FLUSH > writer.log 2>&1 & WRITER=$!
until grep -q flushed writer.log; do kill -0 $WRITER || exit 2; sleep 0.2; done
"$CORDON" jar job.jar StatusFiles read > actual.txt; EXIT_STATUS=$?
"$CORDON" fs -mkdir /stop; wait $WRITER || exit 2
[ $EXIT_STATUS = 0 ] && cat status/*.txt | cmp - actual.txt || { echo "FAIL: the reader of a.txt and z.txt"; exit 1; }
