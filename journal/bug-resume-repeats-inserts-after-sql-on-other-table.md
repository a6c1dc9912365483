# resume-repeats-inserts-after-sql-on-other-table

Open. Found by a tester, which is a model. No fix has been tried. Its script is in `cordon-tests/src/test/open-bugs`. The tester's report:

- **Kind**: wrong answer (duplicate database rows). **Promise**: C10, P2; commands.md: a job is not repeated after "`CREATE`, `INSERT` or an `UPDATE` of another table", and fails if the driver "has deleted only from other tables".
- **Trigger**: plain use. A resume for an unrelated failure; the succeeded loading driver runs a query and one of: (1) `update job_log ... where name = 'load_visits'` before loading `visits`; (2) `delete from claims_rejects` before loading `claims`; (3) any `UPDATE` of another table, when the reducer inserts through JDBC and not `DBOutputFormat`; (4) two `CREATE ... IF NOT EXISTS` in one `execute`.
- **Expected**: 2 rows in each table (the job is reused, or the driver fails). **Got**: 4 in each, and exit status 0.
- **Cause**: `ExternalAccesses.namesOnlyOtherTables` tests `statement.contains(name)`, which matches literals and longer names (1, 2), and always matches the empty name (3). `DriverCalls.ADDITION` accepts one statement only (4). `mayHaveUndone` then counts "may have" as "has", and `ExternalJobs.validateRepetition` returns early.
- **Same mistake elsewhere** (by reading): an `UPDATE` of the target table, or its retention `DELETE ... WHERE day < ?`, undoes no insert either.
- **Repeats**: 2 of 2 runs; the control exits with 0.
