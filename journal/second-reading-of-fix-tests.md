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
