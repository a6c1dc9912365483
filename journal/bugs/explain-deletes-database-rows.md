# explain-deletes-database-rows

- **Found by:** a tester, a model.
- **Showed as:** An explained driver emptied a table by `ResultSet.deleteRow`, or by a `DELETE` inside `CREATE TABLE AS`, while its copy in the cluster was dropped.
- **Cause:** `DryRunGuard` saw only SQL texts, and took each that starts with `CREATE` or `INSERT` for an addition.
- **Fix:** It refuses row updates and deletions, and the statements of a JDBC driver's own types. A statement with a nested `DELETE`, `UPDATE` or `MERGE` is no addition, in a resume either.
- **Test:** `DriverCallsTest.explanationRefusesToDeleteARowOfAResultSet` and `DryRunGuardTest.refusesOnlySqlThatMayChangeRows` failed without the fix.
- **Cost:** A driver that calls `execute` through a type such as `OraclePreparedStatement` before its first job cannot be explained.
