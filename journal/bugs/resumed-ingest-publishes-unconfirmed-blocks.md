# A resumed ingest published blocks that no worker held

**Found by** a tester (a model), whose part was consensus. It succeeded, and its files were unreadable.

**Cause.** Staged blocks counted as published, so no worker was asked.

**Fix.** The leader asks for staged blocks too, and the ingest sanitizes its files again when they are refused.

**Test.** `ReplicaIntegrityTest.stagedBlocksAreConfirmedAgainAtTheirPublication`.

**Cost.** After a restart of the workers, staged blocks that they cannot read within 6 s are written again.
