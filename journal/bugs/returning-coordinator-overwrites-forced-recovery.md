# A returning coordinator overwrote a forced recovery

**Found by** a tester (a model).

**Showed as.** After a forced recovery and an acknowledged write, a missing coordinator returned with its earlier catalog. At a
restart of all it won the election, and the write vanished. Beside running coordinators it kept deposing the leader.

**Cause.** The guard compared the recovery's index with the member's commit index, which after a start is only its snapshot's.
After a restart of all, the peers had not applied the recovery's entry either, so nobody reported it.

**Fix.** A leader serves only once its snapshot holds the recovery, so it reports the entry's term and index after any restart.
A member whose log has passed that position without that entry takes no floor, and so neither votes nor follows. Its peers
count it as an empty disk, and refuse it their votes even if it has never restarted. The same holds after a majority of empty disks.

**Test.** `CoordinatorFaultTest.coordinatorWithALogOfTheLostHistoryWaitsAndOverwritesNothing`, with and without a restart of all.
Both fail without the fix.

**Cost.** A recovery takes one snapshot longer. `CoordinatorState.latest_recovery` replaces the list of indices, within the
unreleased protocol 2 and catalog 5.
