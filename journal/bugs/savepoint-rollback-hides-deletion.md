# savepoint-rollback-hides-deletion

- **Found by:** a tester, a model.
- **Showed as:** A resumed loader deleted its rows, rolled back to a later savepoint and committed. Its job was refused, and the table stayed empty.
- **Cause:** `StatementTracker` took `rollback(Savepoint)` for the end of the transaction.
- **Fix:** `ReloadGuard` keeps the deletions that precede each savepoint, of JDBC or of SQL. After a rollback to an unknown one, the job runs again.
- **Test:** The `saved` case of `ResumeSideEffectsTest.resumeRefusesADeletionBeforeItRunsOrWritesTheRowsAgain`, and two cases of `StatementTrackerTest`, failed without the fix.
- **Cost:** None.
