# failed-job-undoes-quarantine

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** A mapper renames a malformed input away and fails. The rename was undone, so each retry by its driver failed too, where the reference succeeds.
- **Cause:** A regression: the rollback of a failed job undid every rename.
- **Fix:** The failure names the task whose code threw. A file that this task moved stays moved, if the job did not create it and its old path is free. A [rotation](task-retry-destroys-rotated-file.md) writes the old path again, or has a stream open there, so it is still undone. So are other tasks' renames, a move by copy, and everything after a kill or timeout.
- **Test:** `TaskEnvironmentTest.fileThatTheFailedMapperMovedAwayStaysThere` and the first case of `WriterFencingTest.failedJobKeepsOnlyTheFilesThatItsFailedTaskMovedAway` failed without the fix.
- **Cost:** A new field in the record that ends a job. Records without it replay as before.
