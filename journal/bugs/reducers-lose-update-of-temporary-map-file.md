# reducers-lose-update-of-temporary-map-file

- **Found by:** a tester, a model.
- **Showed as:** Two reducers read and rewrote a mapper's file in `OUTPUT/_temporary`. The second missed the first one's update, and the job succeeded.
- **Cause:** Reducers see such files (730a4382), but reported no write in `_temporary`, so no conflict was detected.
- **Fix:** A reducer reports the rewrite as a change, so the job restarts with one task for all reducers, or fails if it has written outside the cluster.
- **Test:** `TaskEnvironmentTest.reducerSeesAnEarlierReducersRewriteOfATemporaryMapFile` and `conflictingRewritesOfATemporaryMapFileFailAfterAnExternalWrite`, seen to fail without the fix.
- **Cost:** That restart.
