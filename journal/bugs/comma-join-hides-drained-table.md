# comma-join-hides-drained-table

- **Found by:** a tester, a model.
- **Showed as:** A resume published an empty staging table that was the second table of a comma join.
- **Cause:** `StagingTables` saw only the first name after `FROM`, so the later `TRUNCATE` was no drain.
- **Fix:** It takes every name of the clause, and a `DELETE` inside a `WITH`. Emptying a table after its job is a drain whatever preceded it. Among tables of one name, those of related drivers come first.
- **Test:** In `ResumeChainTest`, `joined` and `viewed` failed without the fix. So did a case of `SqlChangesTest`.
- **Cost:** A query no longer recalls a driver that empties its job's table afterwards.
