# temporary-file-fails-database-job

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** With no fault, a `DBOutputFormat` job failed with half of its rows in the table, when its second reducer created a temporary file.
- **Cause:** A regression: the file restarts the job in an exclusive process, and the first reducer had already committed.
- **Fix:** Before any write outside the cluster, `Attempt.requireFinalPlan` causes each restart that job code could cause later: the exclusive process, and for a job with its own sort order the sort in map tasks.
- **Test:** `RepeatedTaskTest.temporaryFileOfTheLastReducerDoesNotRestartADatabaseJob`. Without the fix the job failed with "has written outside the cluster".
- **Cost:** A `DBOutputFormat` job runs one task at a time on a worker. Its JDBC driver already gave it a process of its own. A job with its own sort order maps once more.
