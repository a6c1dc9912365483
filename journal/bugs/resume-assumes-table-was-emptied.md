# resume-assumes-table-was-emptied

- **Found by:** an independent tester, a model.
- **Showed as:** A resume inserted a job's rows again, because its driver prepared a `DELETE` without executing it, or dropped a table of the same name in another database.
- **Cause:** The table counted as emptied by the text of a statement, before the call, whatever its connection or outcome.
- **Fix:** `StatementTracker` reports a deletion only after its execution. It counts on a connection to the job's database and schema, once it is committed.
- **Test:** The tables `prepared`, `undone` and `other` of `ResumeSideEffectsTest.resumeRefusesADeletionBeforeItRunsOrWritesTheRowsAgain`.
- **Cost:** A driver that reaches the database by another host name than its tasks is refused before its deletion.
