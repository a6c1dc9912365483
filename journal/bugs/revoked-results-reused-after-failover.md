# revoked-results-reused-after-failover

- **Found by:** a tester, which is a model; its part was merges.
- **Symptom:** Workers that were down during an exclusion served its results under a later leader.
- **Cause:** Revocations were soft state.
- **Fix:** The catalog stores them, a leader sends them to each new session, and stores and reused results of a revoked worker are discarded.
- **Tests:** `ExactRecoveryTest.revocationReachesAWorkerThatReturnsUnderALaterLeader` (failed with the fix disabled).
- **Cost:** One catalog setting. A readmitted worker's stores are mapped again after a failover.
- **Reproducer:** Its set-up now fails with "no wrong result was cached": it needs a worker that `-XX:AutoBoxCacheMax` makes
  wrong, and that no longer changes the job's output. The test above replaces it.
- **On real processes:** `RevocationFailoverTest` leaves a revocation in the catalog alone, restarts the cluster, and counts the reused rows.
- **Second reading:** A developer (a model) who did not write that test found it as strict as the script. It has the same nodes down
  at the same steps, and also deletes the informed workers' records. The script fails only if a reused result is wrong; the test fails
  if any is reused. With the catalog's revocations ignored, it failed with 44,000 reused rows where 0 were allowed. Its last job
  uses `auto`, since `trusted` now reuses no result of the untrusted pool. It stores the finding itself, so it does not test the sampling.
