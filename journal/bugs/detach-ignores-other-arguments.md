# detach-ignores-other-arguments

- **Found by:** a tester, a model.
- **Showed as:** `batch --detach` with a running run's ID and other `--set` values, or from another user, exited with 0 and ran nothing.
- **Cause:** The command took any repetition of the ID for a scheduler's retry.
- **Fix:** It compares the user, and the stored jobs, jars and options, and exits with 1 if they differ.
- **Test:** `DetachedBatchTest.runSurvivesItsClientAndItsWorkerAndRepeatsNoJob`.
- **Cost:** The repetition hashes the jars.
