# A leader's stalled disk blocked the cluster

**Found by** a tester (a model), whose part was storage. It stayed leader and `UP`.

**Cause.** Heartbeats need no disk, and commits do.

**Fix.** After 8 s without a completed probe a coordinator is `RECOVERING`, steps down and stands for no election; it exits
if it cannot step down. A trusted worker stops its replica heartbeats.

**Test.** `CoordinatorFaultTest.leaderWithAStalledDiskStepsDown`.

**Cost.** An fsync of over 8 s costs an election.
