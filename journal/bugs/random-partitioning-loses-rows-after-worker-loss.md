# random-partitioning-loses-rows-after-worker-loss

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** A job with a random partitioner or salted key lost and repeated rows after a worker's loss.
- **Cause:** Finished partitions were kept if the mapper with its traps was deterministic.
- **Fix:** `PartitionStability` proves the input format, the unmodified mapper, the partitioner and the key's hash deterministic; otherwise every partition is reduced again.
- **Tests:** `PartitionStabilityTest` and `ExactRecoveryTest.finishedPartitionsAreKeptOnlyIfTheyAreStable` (failed with the fix disabled); `RepeatedTaskTest` kills and pauses real workers and leaders.
- **Cost:** Jobs with their own input format, `MultipleInputs` by split, or any trap repeat their finished partitions after a lost store.
