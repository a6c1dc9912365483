# A restore deleted the only replicas of an unchanged file

**Found by** a tester (a model), whose part was operation. Repair had moved a block after the backup. After the restore its
holders deleted it as surplus.

**Cause.** The leader judged a copy surplus from the heartbeats of the listed workers, and nobody reported unlisted copies.

**Fix.** A worker deletes an unlisted copy only after three listed workers have confirmed the block, and otherwise offers it
in place of those that lack it (`ReplicaReconciler.settleUnlistedCopies`).

**Test.** `ReplicaIntegrityTest.unlistedCopyIsKeptAndListedWhenTheListedWorkersLackTheBlock`.

**Cost.** Each surplus deletion asks three workers, which read the block if they have restarted. The calls between workers
and the leader changed.
