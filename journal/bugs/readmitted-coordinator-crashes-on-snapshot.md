# A restarted coordinator exited when the leader sent its snapshot

**Found by** a tester (a model), as a lead; it then repeated in 2 of 4 runs of 18 restarts.

**Showed as.** A readmitted coordinator failed a Ratis assertion on `lastWrittenIndex`, and exited. No file was lost.

**Cause.** A leader sends its snapshot to a member that it admits. After a start, the member's commit index is that of its own
snapshot, so it installed a slightly later one although its log was longer. Ratis then expects the entry after the snapshot,
and gets the one after the log. Any two snapshots of different indices can cause it; each recovery now takes snapshots.

**Fix.** If the log holds the snapshot's last entry, the member commits up to it, and Ratis skips the snapshot. A longer log that
does not hold that entry still causes one exit, after which systemd starts the coordinator again.

**Test.** `CoordinatorFaultTest.readmittedCoordinatorKeepsALogThatIsLongerThanTheLeadersSnapshot`. It failed without the fix.

**Cost.** None.
