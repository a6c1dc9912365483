# resume-empties-database-table

- **Found by:** an independent tester, a model (merges).
- **Showed as:** A resume repeated a driver's `DELETE`, reused its load job, and left the table empty.
- **Cause:** A driver of one job was always called again, and a job without an output directory was always reused.
- **Fix:** The driver's classes report SQL, subprocesses and HTTP requests (`DriverCalls`). Such a driver gets a completion marker, and is skipped with its jobs. If it does run and may have deleted, its jobs with side effects run too. A query, `CREATE` or `INSERT` does not count as deleting, so a load that only appends is not repeated.
- **Test:** `ResumeSideEffectsTest.driverAndItsDatabaseJobAreSkippedOrRepeatedTogether`
- **Cost:** A driver's subprocess makes its jobs with side effects run again whenever the driver does.
