#!/usr/bin/env bash
# A mapper moves a malformed file away and fails, and the driver retries. With CONTROL=1 the driver moves the file.
source "$(dirname "$0")/../lib/small-cluster.sh"
start; build
mkdir in; echo k1 > in/a; echo k2 > in/b; "$CORDON" fs -put in /in || exit 2
"$CORDON" jar --reference job.jar Nightly > reference.log 2>&1 || exit 2
"$CORDON" jar job.jar Nightly > job.log 2>&1; echo "exit status $?"; grep -m1 -i 'failed\|exception' job.log
mkdir copy; "$CORDON" fs -get /out copy/
list_lines() { grep -rH '' --exclude='.*' out | sort | xargs; }
expected=$(list_lines); actual=$(cd copy; list_lines)
echo "expected: $expected"; echo "actual:   $actual"; [ "$actual" = "$expected" ]
