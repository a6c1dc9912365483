# Second reading of three changed tests

The reader, a model, wrote none of these changes, and compared each test's assertions before and after.

| Commit | Test | As strict? |
|---|---|---|
| f6bcf3e4 | `ExternalJobsTest.onlyADeletionAllowsTheRepetition` | Yes. The six cases and both assertions remain; only the field's name differs. The new field is set for more deletions than the old one, which the client decides and `ResumeSideEffectsTest` checks. |
| f6bcf3e4 | `ExternalJobsTest.failedJobThatHadAWritePermitIsNotRepeated` | Yes. The three cases remain. The one that expected a repetition, which could double rows, now expects the refusal. |
| f6bcf3e4 | `SqlChangesTest.onlyADeletionOfAllRowsNamesTheTableThatItEmpties` | Yes for the classification: all 17 cases remain, and two assertions separate the three effects. It was narrower in reach: it filtered the queries itself instead of calling `ExternalAccesses.recordSql`. That call is restored. It also compares table names itself, so `OutputTables.isSameTable` has no unit test for a table in another schema. |
| f6bcf3e4 | `SqlChangesTest.retentionRuleIsNoDeletionOfAJobsRows` | Not quite. The six conditions remain and `LIKE` is added, but it no longer checked the table or the row count, and would have passed if a condition counted as emptying the table. It now checks the table and that the deletion is selective. The row count is checked by the tables `twice` and `incomplete` of `ResumeSideEffectsTest`. |
| 525b45cf | `TaskEnvironmentTest`, `fs -touch -t` | Yes. The old test required a refusal, so that no time was ignored silently. The new one requires success and reads the time back, so an ignored time still fails it. The prefix `2020-06-1` tolerates any time zone, and `ModifiedTimeTest` checks the exact value in the catalog. |
