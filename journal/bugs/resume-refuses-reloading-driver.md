# resume-refuses-reloading-driver

- **Found by:** an independent tester, a model.
- **Showed as:** A resume failed with "the driver's SQL was not run" if a loader ran `BEGIN`, `DROP INDEX` or a `MERGE` into a status table before it emptied its table. No row was lost.
- **Cause:** [`ReloadGuard`](resume-deletes-rows-then-refuses-job.md) took each of them for a possible deletion.
- **Fix:** `DROP INDEX` changes no row, and a `MERGE` without `DELETE` counts as an `UPDATE` of its target. `StatementTracker` follows `BEGIN` and `ROLLBACK`, so a deletion after `BEGIN` counts as committed only after its `COMMIT`. A deletion from a second table [is still refused](resume-refuses-deletion-from-second-table.md).
- **Test:** `StatementTrackerTest` and `SqlChangesTest`.
- **Cost:** As with `setAutoCommit(false)`, a deletion that is neither committed nor rolled back lets the job run again, and the driver then fails with "check for repeated rows". As with `UPDATE`, a trigger or a view behind a `MERGE` is not seen.
