# A second reading of later test changes

A developer (a model) who wrote none of these changes read their differences. No test was changed, and none was run unless a verdict says so.

## From fc11e430 to 2d583b7a

| Test | Verdict |
|---|---|
| `RestoreTest`: `link close` before `link status` (69b1ba2d) | **Less strict.** The test now closes the link itself, so it no longer shows that a restore alone does. It still requires the recovery's notice. `RecoveryProcedureTest` and `CatalogIncarnationTest` assert the closed link, but not through the command. A `link status` assertion before `link close` has since restored the check. |
| `RestoreTest`: the other changes | Stricter: it also loses the audit logs and link totals, renames a file, and requires exactly one hold. Since job IDs no longer repeat, only the check of the workers' disks can find an earlier job's log; that check remains. |
| `RepeatedTaskTest` | As strict. `runUntilGate` is extracted unchanged, and cases are added. Two tests of subprocesses came and went with the reverted filter (f6207711, 31f79b8b). [That bug](bugs/retry-repeats-subprocess.md) has its script. |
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

## From aef990b1 to 86f35e69

This covers the files with removed lines. A file that is new in this range counts only for its changes after a1e575fb.

| Test | Verdict |
|---|---|
| `LostChangesTest` | As strict. The same records, boundary of 100 and assertions go through `RecoveryHistory`. |
| `CatalogDirectoryTest` | Stricter. The format is now 6, and 5 must still open. |
| `CombiningShuffleTest`, `RareFiltersTest`, `ReplicaPlannerTest`, `ResumeFixture`, `StagingJobs`, `TaskEnvironmentTest` | As strict. Helpers are extracted or extended, and earlier cases behave as before. |
| `EmbeddedCluster.waitForLeader` | As strict. The condition and timeout are the same; it returns the leader that the poll found. |
| `EnvironmentJobs` (`first-attempt`), `NeighborJobs.FailingThread` | **Workload changed**, as strict. Each opens its marker with a `FileChannel`, since `createNewFile` now restarts the job before the tested fault. The assertions are unchanged, and `jobRestartsBeforeItCreatesALocalMarker` covers `createNewFile`. |
| `ResumeChainTest`: `emptied`, `selected` (910beb94) | **Workload changed.** Changed input recalls the first driver, since a query no longer does, so both still test a recall with the same assertions. `prepared` and `shared` cover the query. **`selected` is narrower:** its second driver lost `insert into staging values (1)`. By reading, a recall now refuses such a driver ("may repeat its other inserts"), and no chain requires that error. |
| The script failed-job-loses-local-file-moved-to-output | **Workload changed** to a copy and a deletion, which still shows the bug. Its checks are unchanged, and `RepeatedTaskTest` covers `moveFromLocalFile`. |
| The deleted script audit-fails-long-after-restore | Its replacement in `RestoreTest` is **less strict**: it does not run `audit --path`, and erases only the coordinator's `audit` directory, not also `catalog` and `link`. The script passes on 86f35e69. |
| The deleted scripts local-write-loop-fails-after-restart and second-restore-holds-intact-files | Their replacements are **narrower**: unit tests of each cause, without a cluster. |
| `RestoreTest`, against the tester's script for [restored-policy-leaks-new-partition](bugs/restored-policy-leaks-new-partition.md) | The same sequence. It requires that day 2 is reported as held and that day 3 is refused; the script takes that refusal for a failed set-up. **Less strict in one respect:** the script searched the untrusted worker for the names, and `linkOpenProtectsTheDataOfUnrepeatedChanges` reads only messages, so it would miss an upload that preceded the hold. Changed to accept the refusal, the script finds no name on 86f35e69. |

No limit, timeout, delay or seed changed.

## The three corrections

All three tests that were less strict are in `RestoreTest`. It asserts `link status` before `link close`, and searches the untrusted worker after a restore.
It now also erases the coordinator's `catalog` and `link`, and runs `audit --path` while a worker is down.
