# resume-deletes-rows-then-refuses-job

- **Found by:** an independent tester, a model.
- **Showed as:** A resume let a loader delete its rows, refused its job, and left the table empty. The loader had two jobs, a qualified name, an alias or a JDBC batch.
- **Cause:** The [check for repeated inserts](resume-repeats-inserts-after-sql-on-other-table.md) ran at the submission, after the deletion, and refused unless it had recognized that deletion.
- **Fix:** `ReloadGuard` decides before a statement runs. It permits a deletion from an earlier job's table, and refuses any other change that may affect those rows. Once rows may be gone, the job runs, and the driver fails afterwards unless all of them were gone. The call's record keeps the deletion for a further resume. A job that still runs is awaited first.
- **Test:** `ResumeSideEffectsTest.resumeRefusesADeletionBeforeItRunsOrWritesTheRowsAgain` failed without the fix.
- **Cost:** A driver that cleans up by a procedure, a subprocess or a deletion from another table needs a new run, also if it would then skip the finished job. A deletion of only some of the job's rows leaves repeated rows, with an error. After a failed job, a deletion by a condition is confirmed only by the next resume.
