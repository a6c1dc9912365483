# finished-reducers-repeat-database-inserts

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** Finished reducers inserted their rows again after a worker's or the leader's loss.
- **Cause:** Finished partitions were discarded for a job with side effects, and were soft state.
- **Fix:** A task needs a permit before it writes outside the cluster (`WritePermits`). The catalog records its start and its result, so a finished partition or split is kept, and a task that would have to write twice fails the job. Writes are recognized at `DBOutputFormat`'s close, JDBC and HTTP calls, and the first record of an own format without an output directory.
- **Tests:** `ExactRecoveryTest` (failed with the fix disabled); `RepeatedTaskTest` with H2 on real processes.
- **Cost:** Two Raft entries for each writing task. A fault during a write fails the job, as does a lost store when the partitions are unstable or a writing mapper feeds a reducer. Jobs with their own SQL or HTTP writes run one task at a time on a worker. Writes to local files or raw sockets are not recognized, and can still repeat. `JobReport` has a new field.
