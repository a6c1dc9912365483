# temporary-file-fails-database-job

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

**Kind:** a valid job fails and leaves a partial table (regression; priority 2, no fault needed)
**Promise:** P2, X1, X2
**Trigger:** a `DBOutputFormat` job has two reducers, and its mapper reads the clock for a counter. One reducer creates a temporary file for a large group, after the other has committed.
**Expected:** success, 100 rows.
**Got:** "the job has written outside the cluster ... reduce task 0 would have to run again", and 50 rows in the table.
**Cause:** `LocalFileGuard` needs ISOLATION_EXCLUSIVE, so the job restarts. `Attempt.beforeExternalWrite` takes that isolation first for this reason, but the DATABASE path in `RecordSink.close` calls only `acquireWritePermit`. `ScheduledJob.discardReduceResults` cannot keep the finished partition, because the mapper is not proven deterministic.
**Same mistake elsewhere:** by reading, any input that is not a file format (`DBInputFormat`); a reducer that is in its transaction at the restart, even with stable partitions; and any other late restart, such as a subprocess, `System.setProperty` or `WorkerDeaths`.
**Repeats:** 2 of 2 runs on the fixed code; the control passed 1 of 1.
**In bfbe6e28:** no; the script passes there (1 of 1).
