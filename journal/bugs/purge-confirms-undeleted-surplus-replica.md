# purge-confirms-undeleted-surplus-replica

- **Found by:** a tester, a model.
- **Showed as:** A receipt confirmed an untrusted worker whose read-only disk still held a surplus replica of the purged block.
- **Cause:** `ReplicaPlanner` forgot a surplus replica when it requested the deletion. It also reported a block as removed while
  a copy was running, or when an import failed during a deletion.
- **Fix:** The group reports a removal once every deletion is confirmed and every copy has ended. An undeleted replica keeps
  its block announced if the owners are lost. `BlockStore` also confirms the deletion of an absent block. Withdrawals use the same code.
- **Test:** Four tests in `ReplicaPlannerTest`, from `removalWaitsForAnUndeletedSurplusReplica` to `removalWaitsForARunningCopy`, and
  `BlockRemovalTest.theRemovalOfAnAbsentBlockIsConfirmed`. Each failed without the fix. The tester's script passes.
- **Cost:** A purge also waits for the running copies of its blocks, and the whole group is pending meanwhile.
