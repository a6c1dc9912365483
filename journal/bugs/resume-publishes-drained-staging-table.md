# resume-publishes-drained-staging-table

- **Found by:** a tester, a model.
- **Showed as:** A driver loaded a staging table, published it, and truncated or renamed it. A resume reused the job and published the empty table, with exit status 0.
- **Cause:** Nothing recorded that the earlier call had removed the job's rows after the job.
- **Fix:** `StagingTables` finds such a statement, and the call's record names the table's job, also another driver's, before it runs. A driver that has succeeded after draining its own job's table is skipped. Any other call is refused before SQL that may delete from another table. Running the job again would repeat the rows of a driver that appends from its staging table.
- **Not covered:** A procedure, a subprocess or a request that drains the table by itself.
- **Test:** The `published` case of `ResumeSideEffectsTest.resumeRefusesADeletionBeforeItRunsOrWritesTheRowsAgain`, and `SqlChangesTest.tableIsDrainedByARenameOrByADeletionAfterACopy`. Only the tester's script was seen to fail without the fix.
- **Cost:** A driver that fails at or after that statement needs a new run. `DriverCall` has a new field. Each such statement lists the run's jobs.
