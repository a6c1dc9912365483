# A replaced majority lost changes with the link open

**Found by** a tester (a model).

**Showed as.** Two of three coordinators returned empty beside one that had missed an ingest and a relabel. All were `UP` at
once, and labeled values were uploaded.

**Cause.** Every voter had reported, so nobody needed forcing, and only forcing or a restore began an incarnation.

**Fix.** Before it takes a floor, a member that sees a log beside a majority of empty voters stores a recovery ID, as a forced
one does. It probes twice and counts only members without a floor, so a new group's first election is no loss. A majority of
old disks still cannot be recognized.

**Test.** `RecoveryProcedureTest` with `MAJORITY_REPLACED` failed before the fix. `RestartGuardTest` has the counts.
`CoordinatorRecoveryTest.memberThatLostAnAcknowledgedWriteElectsNoLeaderWithoutIt` empties two of three disks and kept its
client. The survivor cannot tell that from this bug, so the test now expects the client to be refused, and finds the
acknowledged path with a new one.

**Cost.** The link closes and running jobs fail even if the survivor had every change.
