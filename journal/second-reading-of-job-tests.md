# A second reading of the job tests

A developer (a model) who wrote none of these changes read their differences from bfbe6e28. No test was run or changed.

| Change | Verdict | Missing |
|---|---|---|
| `ReuseTest`: an extra night under `--placement trusted` | **Less strict.** The reason holds: that placement must not use the untrusted pool's results. But the original assertion now follows a trusted night, so it no longer shows reuse across placements. The new `isPositive` passes if only one of the pool's blocks is mapped again. | An exact row count, and an untrusted night that maps no row after the trusted one. |
| `SharedWorkerTest`: the new control | Accepted. It requires the original `LINE_COUNT`, and shows that `Math.sin` alone keeps a job inside. It runs on amd64 only. | It tries 10 jobs instead of waiting for the worker's block report, which may fail under load. |
| `SharedWorkerTest`: set-up and order | Accepted. The first worker has the same JVM options, and the test that replaces it runs last. | That worker now maps no job, so its zero rows say nothing about zone rules; only the log's text does. A worker that differs only in zone rules would restore the check. |
| The `Calendar` field: `nondeterministic` instead of `stateful` | Accepted. It is as exact, and correct: the mapper emits the year of the calendar's creation. | |
| `InitializesClassInLoop`: `ordered` | Accepted. The values decide whether the initializer changes the output, and `ordered` is the verdict that optimizes least. Only the current verdict was read. | |
| `RestoreTest` in place of the case restore-exposes-earlier-job-logs | Its assertions are stricter: it also reads both workers' disks, and shows first that the earlier log exists. | The script also restarts the gateway without its `link-totals`; the test does not. Neither asserts that the job ID repeats. |

`LabelingTest.dictionarySearchAgrees…` ingests `_` for each space since codes with spaces form lists. A second reader, a model, found
it as strict: the seed, the tokens and the expected matches are unchanged.

Since then, `ReuseTest` requires the exact number of rows that a trusted night maps again, and none in the untrusted night after it.
`RestoreTest` restarts the gateways without their `link-totals`, and requires a new job ID, since IDs now skip ahead after a restore.

## Tests of resumes and of modification times

The reader, a model, wrote none of these changes, and compared each test's assertions before and after.

| Commit | Test | As strict? |
|---|---|---|
| f6bcf3e4 | `ExternalJobsTest.onlyADeletionAllowsTheRepetition` | Yes. The six cases and both assertions remain; only the field's name differs. The new field is set for more deletions than the old one, which the client decides and `ResumeSideEffectsTest` checks. |
| f6bcf3e4 | `ExternalJobsTest.failedJobThatHadAWritePermitIsNotRepeated` | Yes. The three cases remain. The one that expected a repetition, which could double rows, now expects the refusal. |
| f6bcf3e4 | `SqlChangesTest.onlyADeletionOfAllRowsNamesTheTableThatItEmpties` | Yes for the classification: all 17 cases remain, and two assertions separate the three effects. It was narrower in reach: it filtered the queries itself instead of calling `ExternalAccesses.recordSql`. That call is restored. It also compares table names itself, so `OutputTables.isSameTable` has no unit test for a table in another schema. |
| f6bcf3e4 | `SqlChangesTest.retentionRuleIsNoDeletionOfAJobsRows` | Not quite. The six conditions remain and `LIKE` is added, but it no longer checked the table or the row count, and would have passed if a condition counted as emptying the table. It now checks the table and that the deletion is selective. The row count is checked by the tables `twice` and `incomplete` of `ResumeSideEffectsTest`. |
| 525b45cf | `TaskEnvironmentTest`, `fs -touch -t` | Yes. The old test required a refusal, so that no time was ignored silently. The new one requires success and reads the time back, so an ignored time still fails it. The prefix `2020-06-1` tolerates any time zone, and `ModifiedTimeTest` checks the exact value in the catalog. |

`CodeCheckTest`'s `TokenizingMapper` and `ShortConstantMapper` compared their operand with every field, which now counts as a filter on
a sensitive one. They compare the public ward instead. A second reader, a model, found the assertions unchanged.
