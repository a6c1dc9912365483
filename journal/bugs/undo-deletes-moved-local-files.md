# undo-deletes-moved-local-files

- **Found by:** a tester, a model.
- **Showed as:** A mapper moved local files into the cluster, and the job failed. The files were in neither place.
- **Cause:** The undo deleted the cluster files, and cannot restore their sources.
- **Fix:** The files of a task that was permitted to write outside the cluster are never undone. Its retry is refused, which fails the job.
- **Test:** `WriterFencingTest.filesOfATaskThatWroteOutsideTheClusterOutliveItsRetryAndItsJob`; not run without the fix.
- **Cost:** As on Hadoop, a failed job leaves those files, also where they replaced others.
