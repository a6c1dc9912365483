# resume-repeats-inserts-after-sql-on-other-table

- **Found by:** an independent tester, a model.
- **Showed as:** A resume inserted a job's rows again after harmless SQL of its driver: an `UPDATE` with the table's name in a literal, a `DELETE` from a table with a longer name, or two `CREATE` statements in one call.
- **Cause:** Names were matched as substrings, and "may have undone the writes" counted as "has undone them".
- **Fix:** `SqlChanges` matches whole names outside literals, and the job is reused if no statement may have changed its table. [`ReloadGuard`](resume-deletes-rows-then-refuses-job.md) decides the other cases.
- **Test:** `SqlChangesTest`, and the tables `replaced` and `retained` of `ResumeSideEffectsTest.loadOfAFailedDriverIsReusedIfItsInputHasTheSameContentAndRefusedOtherwise`. Only the tester's script was seen to fail without the fix.
- **Cost:** The table of a reducer's own JDBC calls is unknown, so such a job is refused even if its driver would empty the table. The equal row count is evidence, not proof.
