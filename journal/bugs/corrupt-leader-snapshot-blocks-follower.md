# The leader's damaged snapshot blocked a follower

**Found by** a tester (a model), whose part was consensus. The follower stayed `RECOVERING`.

**Cause.** Only a start checked the snapshot.

**Fix.** While a peer is recovering, the leader checks its snapshot every 10 s, and takes a new one if needed. A due
retirement now precedes a readmission.

**Test.** `CoordinatorFaultTest.leaderReplacesADamagedSnapshotThatAFollowerNeeds`.

**Cost.** One read of the snapshot for each check.
