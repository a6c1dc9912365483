# A changed bit in the voter file blocked elections

**Found by** a tester (a model), whose part was storage. The member stayed `RECOVERING`, and the loss of the leader stopped
the cluster.

**Cause.** Ratis writes `raft-meta.conf` without a checksum.

**Fix.** See [the lost file](lost-voter-file-elects-second-leader.md).

**Test.** `CoordinatorFaultTest.votersComeFromTheSnapshotAndNotFromADamagedFile`.

**Cost.** The same.
