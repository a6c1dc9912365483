# own-committer-shares-working-directory

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

**Kind:** wrong answer (incomplete fix of tasks-share-working-directory; priority 2)
**Promise:** P2, X1; jobs.md: "A task starts in empty working and temporary directories"
**Trigger:** three reducers append to `scratch.txt` and read it back, and the output format overrides `getOutputCommitter`.
**Expected:** 300 rows, as with Hadoop's committer.
**Got:** SUCCEEDED with 600 rows: each reducer also finds the earlier ones' rows.
**Cause:** `JobProcessMain.deleteTaskFiles` runs between tasks of the `TaskQueue`, but `Reduction.runWithCommitter` runs all partitions in one of them.
**Same mistake elsewhere:** `--reference` shares one directory between all reducers too (seen). By reading: the splits of `runBothStages`; and `ProcessState.restore` and `OpenFiles.close` do not run between these tasks either.
**Repeats:** 2 of 2 runs on the fixed code; the control passed 1 of 1.
**In bfbe6e28:** yes (1 of 1).
