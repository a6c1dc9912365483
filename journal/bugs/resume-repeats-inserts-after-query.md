# resume-repeats-inserts-after-query

- **Found by:** an independent tester, a model (the resume fixes).
- **Showed as:** A resume inserted a job's rows twice, after its driver had run `WITH ... SELECT`.
- **Cause:** Caused by the fix of resume-empties-database-table: any statement that was not understood counted as a deletion.
- **Fix:** More forms are queries, and an `UPDATE` counts only if it names the job's table. After a subprocess or an unrelated `DELETE`, a driver that had failed still repeats its load, as a new run would: which rows remain is unknown.
- **Test:** `ResumeSideEffectsTest.driverAndItsDatabaseJobAreSkippedOrRepeatedTogether`; the reproducer was seen to fail without the fix.
- **Cost:** None.
