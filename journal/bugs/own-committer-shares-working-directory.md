# own-committer-shares-working-directory

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** Three reducers that append to `scratch.txt` gave 600 rows for 300, under an output format that overrides `getOutputCommitter`.
- **Cause:** The process was reset between the scheduler's tasks, and one of those runs all partitions of such a job.
- **Fix:** `Attempt.callNestedTask` gives each split and partition its own streams, local files and process-wide state. Those of the committer are set aside meanwhile, as they would be in Hadoop's application master. The reference still runs all tasks in the command's directory, as Hadoop's local runner does: it cannot tell a task's files from the user's.
- **Test:** `TaskEnvironmentTest.tasksOfAnOwnCommitterShareNoLocalState`. All four cases failed without the fix.
- **Cost:** None.
