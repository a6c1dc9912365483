# `catalog check` counted replicas that did not exist

**Found by** a tester (a model), whose part was operation. It succeeded with two replicas on disk, and with none.

**Cause.** It counted every listed worker that was not down.

**Fix.** Each worker reads all of its listed replicas, and only those count (`ReplicaVerifier`). `cluster status` names a
worker that lacks blocks, and `fs -df` counts only workers that are up.

**Test.** `ReplicaIntegrityTest.checkCountsOnlyReplicasThatAreReadBack`.

**Cost.** The command takes as long as reading the fullest disk.
