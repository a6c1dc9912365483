# A truncated replica confirmed a publication

**Found by** a tester (a model), whose part was consensus. The file was lost with the next disk.

**Cause.** A worker confirmed any file of that name.

**Fix.** The question carries the size and checksum. The worker reads the replica unless it is unchanged since this process
wrote or verified it. Reconciliation compares sizes.

**Test.** `ReplicaIntegrityTest.damagedReplicaConfirmsNoPublicationAndIsRepairedBeforeItsWorkerIsUp`.

**Cost.** One `stat` for each block and reconciliation. The call changed.
