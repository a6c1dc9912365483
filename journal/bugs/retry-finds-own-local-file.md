# retry-finds-own-local-file

- **Found by:** a model, by reading. A developer, a model, reproduced it.
- **Showed as:** **Open.** A reducer writes a header if `createNewFile` of a local marker succeeds. Its process is killed, and the job succeeds without the header, as on Hadoop.
- **Cause:** Local files outside a task's own directories are not undone with its attempt. A restart without a fault [mostly precedes them](restart-keeps-local-marker.md), but not if the task finds the file by opening it.
- **Fix:** Two ways were rejected by counterexample, and not built. To delete the file before the retry could delete one that another task or program has since relied on, and the catalog has only the path's hash. To fail the retry would fail each job that uses a marker to do something once despite retries, which `SharedWorkerTest.retryReplacesTheFilesOfItsOwnTaskOnly` and `TaskEnvironmentTest.attemptRunsAgainAfterAFaultOfTheDisk` do.
- **Test:** `OpenBugTest` runs its script, and expects it to fail. It passes with `CONTROL=1`.
- **Cost:** None.
