# resume-repeats-inserts-after-sql-on-other-table

- **Found by:** an independent tester, a model.
- **Showed as:** A resume inserted a job's rows again after harmless SQL of its driver: an `UPDATE` with the table's name in a literal, a `DELETE` from a table with a longer name, or two `CREATE` statements in one call.
- **Cause:** Names were matched as substrings, and "may have undone the writes" counted as "has undone them".
- **Fix:** `SqlChanges` gives one of three answers for the job's table. Unchanged: the job is reused. Emptied or dropped: it runs again. Unknown, as after a subprocess, a procedure or a retention `DELETE`: the driver fails. A `DELETE` by a condition such as `day = ?` allows the job only if the database reports as many rows as the job wrote.
- **Test:** `SqlChangesTest`, and the tables `replaced` and `retained` of `ResumeSideEffectsTest.loadOfAFailedDriverIsReusedIfItsInputHasTheSameContentAndRefusedOtherwise`. Only the tester's script was seen to fail without the fix.
- **Cost:** The table of a reducer's own JDBC calls is unknown, so such a job is refused even if its driver has emptied the table. The equal row count is evidence, not proof.
