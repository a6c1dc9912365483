#!/usr/bin/env bash
# A driver names a Writable class. On a cluster its tasks do not see that name, and on the reference they do.
source "$(dirname "$0")/../lib/small-cluster.sh"; build
echo 1 > rows.txt
"$CORDON" jar --reference job.jar Names "$PWD/rows.txt" "$PWD/out" || exit 2
[ -f out/part-r-00000 ] || exit 2
! grep ward out/part-r-00000
