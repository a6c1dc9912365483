# A second reading of later test changes

A developer (a model) who wrote none of these changes read their differences. No test was run or changed.

## From fc11e430 to 2d583b7a

| Test | Verdict |
|---|---|
| `RestoreTest`: `link close` before `link status` (69b1ba2d) | **Less strict.** The test now closes the link itself, so it no longer shows that a restore alone does. It still requires the recovery's notice. `RecoveryProcedureTest` and `CatalogIncarnationTest` assert the closed link, but not through the command. A `link status` assertion before `link close` has since restored the check. |
| `RestoreTest`: the other changes | Stricter: it also loses the audit logs and link totals, renames a file, and requires exactly one hold. Since job IDs no longer repeat, only the check of the workers' disks can find an earlier job's log; that check remains. |
| `RepeatedTaskTest` | As strict. `runUntilGate` is extracted unchanged, and cases are added. Two tests of subprocesses came and went with the reverted filter (f6207711, 31f79b8b). [That bug](bug-retry-repeats-subprocess.md) has its script. |
| `GatedJobs` | As strict. No line of fc11e430 changed, and each later branch applies only to a new kind of job. |
| `CatalogIncarnationTest` | As strict. `copyCatalog` repeats only the set-up. `workersServeNoEmptyCatalog` has **three workers instead of two**, so that two can get new disks afterwards. Its earlier assertions are unchanged, and run first. The rest are additions. |
| `UntrustedPoolTest` | As strict. One test is added, and `createCode` seals the same bytes. |
| `CommandLineTest` | Stricter. Two tests are added. One of them later checks the file's content and the path in the error. |
| `ResumeJobs` | As strict. The modes of fc11e430 behave as before, since each new setting defaults to that behavior. `synced` later gained two checks. The change to `cleared` belongs to a replaced test, which has [its own reading](leads-resume.md). |

## From 2d583b7a to aef990b1

| Test | Verdict |
|---|---|
| `HeaderEvidenceTest`, `MatchingTest`, `ObjectKeyTest` | Additions only. |
| `DictionaryPathsTest` | Stricter. The marker is now `complete-6`, so `complete-5` must not prevent an upgrade either. |
| The script renamed-second-header-swaps-columns | Its names are single words, since ingest now refuses the earlier input, which `refusesRenamedHeaderThatSwapsWordCounts` requires. Its checks are unchanged. |
| `FaultContainmentTest` | As strict. The expected failure became the same assertion, expected to pass. `fifthJobWithItsOwnProcessReportsWhyItWaits` uses **priority 0 instead of 100**, since that job would no longer wait. A new test requires that reason of a job with a higher priority, at the limit. |

No timeout, delay or seed changed.
