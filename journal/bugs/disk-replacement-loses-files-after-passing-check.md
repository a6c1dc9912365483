# Disks that were replaced after a passing check lost files

**Found by** a tester (a model), whose part was storage. 8 of 10 files were lost.

**Cause.** See [`catalog check`](catalog-check-counts-missing-replicas.md).

**Fix.** The same. The manual now asks for the check after each trusted disk.

**Test.** `ReplicaIntegrityTest.checkCountsOnlyReplicasThatAreReadBack`.

**Cost.** The same.
