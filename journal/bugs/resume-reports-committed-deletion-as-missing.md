# resume-reports-committed-deletion-as-missing

- **Found by:** a tester, a model.
- **Showed as:** A resume failed a correct loader that committed its deletion by `setAutoCommit(true)`, or sent `BEGIN; DELETE ... WHERE ...; COMMIT` in one call. It also failed one that only inserted a log row between `BEGIN` and `COMMIT`.
- **Cause:** `setAutoCommit` was not observed, `BEGIN` counted as an unknown change, and a call of several statements returns the row count of the first.
- **Fix:** `setAutoCommit(true)` ends the transaction, and transaction control is no change.
- **Still open:** the call of several statements. Reading the later counts would consume results that the driver may read, and without a count a partial deletion would pass. `OpenBugTest` runs its script, and expects it to fail.
- **Test:** A case of `SqlChangesTest` failed without the fix. The `saved` case of `ResumeSideEffectsTest.resumeRefusesADeletionBeforeItRunsOrWritesTheRowsAgain` commits by `setAutoCommit`.
- **Cost:** None.
