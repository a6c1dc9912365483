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
