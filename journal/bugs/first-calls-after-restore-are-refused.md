# The first write after a restore failed

**Found by** one run of `ReplicaRecoveryTest.workersKeepTheirBlobsUntilALostCatalogIsRestored`.

**Showed as.** "has 0 replicas; at least 2 are required".

**Cause.** A worker refuses the new incarnation until its next heartbeat. With that heartbeat delayed by 1 s and the wait in
`ReplicaCheck` removed, the same message appeared, so the earlier guess was right. Its fix was incomplete: the test's client
sent no incarnation, while a real command does, and was refused at the write itself.

**Fix.** A worker waits up to 3 s for its heartbeat before it refuses a caller of another incarnation.
`EmbeddedCluster.forgetIncarnation` opens a new client.

**Test.** `ReplicaRecoveryTest.firstCallsAfterARestoreWaitForWorkersThatHaveYetToFollowIt` failed with "Only 0 of the required
2" before the fix.

**Cost.** Callers of a lost history are refused 3 s later.
