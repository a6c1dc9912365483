# Fault cases from other engines

Each case comes from a public bug report. "Simulated" tests drive the real scheduler with simulated workers.

| Origin | Case | Tests |
|---|---|---|
| SPARK-23243 | A random partitioner, and a node dies between two reducers | `FaultScenarioTest.randomPartitionsComeFromOneAttemptWhenAWorkerDies` (simulated) |
| CELEBORN-1496 | A link cut within a partial, a new coordinator, and the old bytes arrive | `FaultScenarioTest.linkCutAndFailoverCountNoPartialTwice` (simulated), `PoolStateTest.reportsBytesOnceAndBeforeResultAndDropsStaleEpochs`, `InboundDecoderTest.dropsUnknownDuplicateAndReleasedAnswers`. `ChaosTest.resultsFromBeforeACutAndAFailoverCountOnce` does it on real processes, and restarts workers with another spill size; its data is too small to spill. |
| Uniffle 1062 | Every first map attempt fails, and several of one task | `FaultScenarioTest.failedFirstAttemptsLoseNoSlice` (simulated), `TaskDispatcherTest.endsEveryTaskOnceUnderRandomFaults` |
| RATIS-1873 | A request is resent after every timeout | `CatalogTest.resentRequestNeverTakesEffectTwice`, `CatalogTest.commitsOneOutputWithTwoReplicas`, `TaskRunnerTest.reduceRequiresEachSliceExactlyOnce`. `PauseTest` stops a real worker and client past their timeouts. |
| SPARK-24589 | A reducer resumes after its replacement has committed | `PauseTest`, `FaultScenarioTest.pausedReducerAndItsReplacementGiveOneOutput` (simulated), `CatalogTest.commitsOneOutputWithTwoReplicas`, `ReplicaRecoveryTest.collectsOnlyBlobsThatCanNoLongerBePublishedOrRead` |
| SPARK-19631 | It resumes before that commit | The same two pause tests, with shorter pauses |
| MAPREDUCE-7282 | Power loss during a commit | The commit is one Raft entry: `CatalogTest.publishesAllFilesOrNone`, `CatalogTest.commitsOneOutputWithTwoReplicas`. `PowerLossTest` restarts a real cluster from what it had synced: after the last 3 syncs of a job in the build, and after all 18 in one long run. |
| SPARK-28067 | Overflow in one block that another cancels | `JobIsolationTest`, jobs `sum-0`, `exact-sum-0` and `exact-sum-1`; `ReducerDecompositionTest` |
| mrjob 1578 | A combiner that changes keys, or averages averages | `JobIsolationTest`, jobs `changed-key-2` and `average-2` |
| Trino 64, 11361 | Keys are unique in one half of the input | `PlacementTest.placementAdaptsWithinAJob` (simulated) |
| Uniffle 2606 | Millions of distinct keys on a small heap | `JobIsolationTest.millionsOfDistinctKeysFitASmallHeap`, `CombiningShuffleTest.spillsConcurrentAdds`. `JobIsolationTest.heartbeatsContinueUnderMemoryPressure` finds no lost session. |
| arrow-rs 8304 | Canaries as extreme and frequent values | `BlockTest.extremeAndFrequentCanariesLeaveNoTrace`, `LeakTest` |
| Beam 30026 | Block and split edges at every byte | `BlockTest.everyBatchAndBlockEdgeKeepsEachRecordOnce`, `TaskRunnerTest.blocksGiveWhatHadoopsLineReaderGivesForEverySplitSize` |

## What the cases found

**A slice twice.** Pausing a worker for 4 or 6 s at 100 instants of one job broke "each slice is counted once", which 300
random seeds had not. One reducer reported the paused worker's store lost, and its slices ran again into the other
stores. The worker then resumed, and a reducer that was still running read the old store and the grown ones. A real
worker's coverage check would have refused that, but might have blamed a healthy store. The scheduler now repeats the
reduce tasks that were running when a store was lost, and keeps the finished ones. This can cost one more round of
reduce tasks after a worker's death.

**Emissions of one block.** A mapper that emits 500,000 distinct keys for each of 4 rows failed on a heap of 192 MB,
twice over. The planner's probe ran out of memory, which failed the job; it now gives no verdict. Then the block's
emissions did not fit, because they enter the store in one step. Such a job now restarts by split, where batches spill.

**A sum of zero.** `PowerLossTest` first used a reducer that was on the worker's own class path and inherited its loop
from `LongSumReducer`. It linked to the unmodified parent, and wrote 0. The test now uses another job, and the engine
checks for that case at run time.

## Whether three changed tests are as strict

Judged by a reader who wrote none of the changes.

| Test | Change | Verdict |
|---|---|---|
| `ChaosTest` | The emulator's total is counted at the gateways' sockets, no longer on delivery. | **Stricter in the build, and narrower in meaning.** The build had filtered this rule out, and now applies it, with the same 3%, to every case. The count is still the emulator's own. But a byte that a gateway sent and the link lost now counts on both sides, so the rule shows that reports add up to what was sent, not to what arrived. The long form prints the delivered bytes and asserts nothing about them. A gateway cannot know what was lost, so the old comparison was not one that a correct system always passes. |
| `JobIsolationTest` | The job with millions of keys runs in a batch of its own. | **Stricter.** The other jobs already waited for it, so no overlap is lost. Heaps, timeouts, faults and assertions are kept. It adds a subprocess, a healthy job after each fault, and the heartbeats. |
| `MergeTest` | "Three workers hold partials" became "the unit has all 12 partials, and both groups store blocks". | **The old assertion was wrong, and the new one is not quite as strict.** Nothing makes both workers of a group map a block. The new one is stronger on completeness and still proves a fetch between groups, but no longer that a follower and its leader both contribute in each run. It now also requires more than one holder. |

`MergeTest`'s kill of a group leader had the same wrong assumption: it expected a recomputation, which needs the leader to
hold a partial. When the log shows fewer than three holders, it now also kills the other group's only worker, which always is one.

## A leader that failed at every merge

`demo` once mapped half of its rollup rows outside, for 96% before. Two runs on a later commit did not repeat that, and
its cause is unknown. The next two runs mapped far less outside, and took 89 and 67 s instead of 28. The AOT caches, which only those two
had used, were the wrong guess: they also had the first commit that moves blocks between groups. It turned an attempt's
source mask into worker IDs, and a merge's mask had all 64 bits set. Each leader threw and stepped down, 128 times in one
night, until the trusted pool took the work over. Every output was exact. Merge attempts now have no sources.
