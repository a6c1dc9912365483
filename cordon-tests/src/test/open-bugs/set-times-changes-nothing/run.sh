#!/usr/bin/env bash
# A driver sets the modification time of a marker file, and reads it back.
source "$(dirname "$0")/../lib/small-cluster.sh"
start; build
expected=$("$CORDON" jar --reference job.jar SetTimes "$W/marker" 1000000000000) || exit 2
actual=$("$CORDON" jar job.jar SetTimes /marker 1000000000000) || exit 2
echo "expected time $expected, found $actual"; [ "$expected" = "$actual" ]
