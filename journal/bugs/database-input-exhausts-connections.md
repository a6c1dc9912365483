# database-input-exhausts-connections

- **Found by:** a tester, a model.
- **Showed as:** `DBInputFormat` with 200 splits failed with PostgreSQL's "too many clients".
- **Cause:** It leaves a connection to the exit of its JVM, and one process runs many tasks.
- **Fix:** `TaskExit` rolls back and closes what the task got from `DriverManager`, after its hooks. A connection that a `DataSource` opens without `DriverManager` still lasts until the job's process ends.
- **Test:** `TaskExitTest.hooksPrecedeTheRollbackUnlessTheTaskIsCancelled`. It failed with the earlier `cordon-jvm`.
- **Cost:** One thread for each task that has connected.
