# Second reading of the changed tests since bbf7751b

A model that wrote none of these changes read each removed or changed line of an existing test, up to a03dd6d2. It ran none of them.

| Test | Verdict | Reason |
|---|---|---|
| `MembershipRuleTest` | Intended change | Five voters retire nobody. Two voters still stay, and `canOmitReports` has both refusals. It has no case of four voters, where the rule omits one report too. |
| `RestartSimulationTest` and its model | Intended change, but **weaker** in two places | The invariants are unchanged. (1) The coverage assertion counts recorded absences, so it no longer shows that a group of three retired a voter, and nothing shows that a restart omitted a report. (2) A disk with a truncated log keeps its current list of absent voters, which is right, but no seed is required to reach the accepted loss of two old disks. |
| `FaultInjector` (chaos nights) | Intended change | With five voters it waits for the recorded absence. Those nights no longer exercise a change of voters. |
| `RestartGuardTest`, `CatalogDirectoryTest`, `EmbeddedCluster`, `ScriptedLeader`, the simulated pool and worker | As strict | Signatures, format 8 and hooks. `ScriptedLeader` now tolerates a session that ends before its hello. |
| `DeploymentTest` | Intended change, stricter | No node's directory may format. `FormatRequestTest` covers the first start. |
| `PowerLossTest` | As strict for the job | It skips the images that follow a sync of a worker's mark. A lost or torn mark after a power loss is thus not tested here. |
| `PurgeAndReplaceTest` | Intended change | Three tests moved from the backup to the lagging catalog with equal assertions. The new test covers retention, release and a purge. |
| `CatalogIncarnationTest`, `RecoveryProcedureTest` | Intended change; stricter | The collected file must now be newer than the backup. Old disks are a new case. |
| `CatalogTest` | Intended change | Still exact lists, with the purge's two markers. |
| `IngestTest` | Intended change | A relabel now keeps withheld fields, so a new ingest probes the dictionary, with equal expectations. |
| `DictionaryChangeTest` | Intended change | The same refusal, with the dataset's message. The message no longer names the real cause, a deletion. |
| `InheritedPolicyTest` | Intended change | The dataset is the directory above the numeric partitions. |
| `MatchingTest`, `ExcludedValueTest` | As strict | `Mr`, `Ms` and `Mrs` left the notes, so only the surname can match. No row with an honorific remains in those tables. |
| `SpellingTest` | Intended change | `Self-Pay` now withholds `self care` from its own subject only: safer, and more stays inside. |
| `DomainTest` | Intended change | A file that was accepted now needs `single_header`. That widens the refusal of valid files (K81). |
| `SampledComparisonTest` (deleted) | Intended change, stricter in the main | The whole block is compared, and `TaskRunnerTest` has one defective row in either pool. **Not replaced:** a difference only in a header, a malformed line or a withheld row, and the comparison over several splits of one block. |
| `TaskRunnerTest`, `ScriptedResults`, `RandomOrcFiles`, `AccessControlTest`, `JvmOptionsTest`, `ReusableClassesTest` | As strict | Moved helpers, new parameters and more cases. |
| `BatchTest`, `ExitRewriterTest`, `DriverStateTest`, `ResumeInterruptionTest`, `ResumeJobs` | As strict | A handler that ran would still hang or change the status. The end of the driver's process replaces the refusal of its late write. |
| `DetachedBatchTest` | Intended change, slightly **weaker** | It accepts the general refusal for a subprocess, so the check of the host and working directory has lost this test. |
| `ResumeChainTest`, `ResumeSideEffectsTest` | Intended change | A successful driver with an unverifiable read is refused, not skipped. `late0` is now skipped by hand, so its automatic handling is no longer asserted. A resume needs more `--skip` options (K80). |
| `RepeatedTaskTest` | Intended change | Two cases of a killed leader became a killed worker, and new tests require success after a killed leader. |
| The code check's tests | As strict | Only additions. |

## The code check's tests up to 57504d1b

Another model, which wrote none of these changes either, read them and ran the result.

| Test | Verdict | Reason |
|---|---|---|
| `ReleasedValuesTest` (deleted) | Intended change, but **weaker**; restored | Its exemption is gone, and so are the cases that let a word leave. Its replacement had only a constant in `equals` and `matches`. `LabeledConstantsTest` again has a setting, a scanned column, the line, a key, a value and an exception's message. The cases of reducers and of several inputs tested only the deleted proof. |
| `ListedColumnsTest` (deleted) | Intended change, but **weaker**; restored | The three constants with which a tester had broken the exemption had no successor. They are in `labeledWordStaysInsideAlthoughAColumnHasThatName`. |
| `CodeCheckTest.TokenizingMapper` | As strict | With the line, every setting would be an operand, and the tests of the dictionary could not fail. `OperandExemptionsTest` tokenizes the line. |
| `CodeCheckTest.ObservingMapper` | As strict | Key and value are both compared with those of the job's own classes. |
| `ApprovedCodeTest`, `ClassNamesTest`, `DeclaredLibrariesTest`, `OperandExemptionsTest` | Stricter | Only additions. The test of a lambda's package had no labeled name; one has been added. |

## absent-voters.md

The trade is reasonable. The intersection argument holds for five voters, and the remaining loss needs two old disks from one absence and two lagging members. Three remarks:

- "A disk that lists X holds every entry that was committed before X's absence" assumes that the file and the log are restored together, and that the list is that of the latest absence.
- The margin of "one old disk hides nothing" is smaller with four voters, which occur during a reconfiguration. The rule admits them (3 - 1 = 2), correctly, but no test or page covers them.
- The cost is a regression in availability: with two of five down, bbf7751b survived a restart of a third member, and this release stops until one of the two returns or is replaced.
  "The workers then expose the loss" is detection after the fact, not prevention.

## workers-as-witnesses.md

The proof is sound: L, A and the workers have equal states in both executions, and B is silent in both. It shows the impossibility only under the requirement to survive one old disk together with
one silent member, which the page should state as its premise. The marks are detection only: until a worker with a newer mark reaches the leader, the old catalog serves reads, purged files' names included,
and accepts changes. The page lists the gaps honestly.

## The changed tests from 57504d1b to 7e6940c7

Another model, which wrote none of these changes, read each removed or changed line of an existing test. It ran none of them.

| Test | Verdict | Reason |
|---|---|---|
| `MergeTest.eachKeyCrossesOnce` | Intended change, slightly **weaker** | Without a speculative attempt it asserts what it did. A block that such an attempt mapped whole has no partial, so the old count was wrong under load, and the new one is still exact. The output and the limit on link bytes are unchanged. But the tolerated blocks are bounded only by the job's speculative attempts of any kind, so needless speculation passes, and each such block also lowers the link bytes, whose limit was not scaled. |
| `SimulatedWorker` | Intended change | A task that answers with ranges takes no thread, as `Reduction.needsCpuThread` now does. It also bypasses the simulated queue, so no simulation has one that waits there. Planning takes 5 ms by default, as before. Store sizes and trace locations are additions, and a request for locations draws no task fault of its own. |
| `SimulatedRanges`, `Simulation` | Intended change | Estimates are the same proportions, in bytes, since the scheduler now orders by them. They are exact, so no simulation has a wrong estimate. No seed, limit or invariant changed. |
| `LabelModelTest` | Intended change; as strict | The invariant, seeds, random draws and both minimum counts are unchanged, and the reloaded file is still checked. A new file in each step adds a check. It alone can now satisfy the minimum counts, so they no longer show that a reloaded file shows any name. |
| `WithheldFieldTest` | Intended change | A helper was extracted. The test of a block that was withdrawn whole now marks an upgrade, with the same assertion. Without the mark the block now stays withdrawn, which is safer, and `aBlocksOnlyVisibleColumnStaysWithdrawn` covers that. |
| `CatalogTest` | Intended change | Still exact lists. `/temporary` stores nothing after its rename, and `/published` is still required. `/derived` got a file so that it is still listed, which also advances the revision by one. |
| `TypedSourceTest` | Intended change, stricter | One character for each column; the timestamp's still differs with the zone. |
| `PostingsRecorderTest` | Intended change, **weaker** for one size | 65,535 rows now require only a superset of the rows, since that index means all rows and the recorder halves its precision there. 65,534 was added as the exact boundary. No row may be missing at any size, and full logs are new cases. |
| `TrustedSamplesTest` | Intended change | An exact count for each input. One more sample, the mapper with state, may stay inside. As before, it does not name the jobs that do. |
| `TokenIndexTest`, `FlattenedPathTest`, `SharedTextTest`, `PureFunctionsTest`, `BatchTest`, `TaskProcessJob` | Stricter | More cases, with the same assertions. The hook that writes `jvm` must now join its task's thread first. |
| `SegmentMergerTest`, `NumericFormsTest`, `RetainedBatchesTest`, `RoundCacheTest`, `FileTaskDispatcherTest`, `CatalogDriver`, `ScriptedCluster`, `StubWorker` | As strict | Signatures, visibility and moved helpers. `NumericFormsTest` passes -1, so that no character class is skipped. |
| The deleted scripts in `open-bugs` | Intended change | They were expected to fail, and their bugs are reported as fixed. Their successors were not compared with them line by line. |
