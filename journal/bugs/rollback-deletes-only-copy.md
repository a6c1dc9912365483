# rollback-deletes-only-copy

- **Found by:** an independent tester, a model (the resume fixes).
- **Showed as:** A failed job's task had moved a file by copying and deleting it, and both were gone.
- **Cause:** Caused by the fix of failed-job-publishes-partial-side-output: it undid the task's writes, but not its deletions.
- **Fix:** The catalog also records the versions that a task deletes or renames over, and restores them, for a retry too. An ingested file comes back held.
- **Test:** `WriterFencingTest.failedJobRestoresTheFilesThatItsTasksMovedByACopyOrReplacedByARename`; the reproducer was seen to fail without the fix.
- **Cost:** None.
