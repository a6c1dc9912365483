# needless-map-retry-deletes-side-files

- **Found by:** an independent tester, a model (scheduler and task fixes).
- **Showed as:** A job succeeded without files that its mappers had written outside the output directory.
- **Cause:** A regression: a repeated map task removed its earlier files, and the job committed before the task had written them again.
- **Fix:** A job with side effects commits only once its repeated map tasks have ended.
- **Test:** `ExactRecoveryTest.jobWithSideEffectsCommitsOnlyAfterItsRepeatedMapTasks`, which failed with the fix disabled.
- **Cost:** Such a job ends later after a worker was lost.
