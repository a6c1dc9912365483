#!/usr/bin/env bash
# One job changes an object that a getter of the JDK returns. A later job, which does not, sees that change.
source "$(dirname "$0")/../lib/small-cluster.sh"; build; start
mkdir rows; for index in $(seq 8); do echo "$index" > "rows/$index.txt"; done
"$CORDON" fs -put rows / || exit 2
"$CORDON" jar job.jar Names -Dnames.alias=ward /rows /out/first || exit 2
"$CORDON" jar job.jar Names /rows /out/second || exit 2
"$CORDON" fs -cat /out/second/part-r-00000 > actual.txt || exit 2
! grep ward actual.txt
