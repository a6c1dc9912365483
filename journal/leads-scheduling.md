# Leads on recovery, scheduling and workers

| Lead | Result |
|---|---|
| A priority may be lost in a failover | Fixed: `job priority` returns once the catalog has it. No test of its own. |
| A kill or a timeout commits partial JDBC rows | Fixed with [the cancelled reducer](bug-healthy-jdbc-reducer-commits-twice.md). |
| An upgrade must empty the cache | Not real, by reading: the cache's `platform` digest covers the name, size and time of every jar. |
| A mismatch is lost if its finder and the leader die together | It can be, until the catalog has the revocation. That equals a sample that was not drawn, and the next leader compares every worker again. Not changed. |
| A comparison that did not run counts as passed; a failed sample is never refunded | Fixed. `ExactRecoveryTest.workerIsComparedUntilAComparisonHasRunAndAgainAfterItsRestart` covers the first. |
| `job kill` is ignored while a refused commit is retried | Fixed: `FaultContainmentTest.killEndsAJobWhoseCommitKeepsBeingRefused`. |
| Another job's exhausted heap fails a plan | Fixed: `FaultContainmentTest.heapThatAnotherJobExhaustsDoesNotFailAPlan`. |
| A hung job process has no watchdog | [Fixed](bug-paused-job-process-blocks-job.md). |
| A reduce task's polling defeats the watchdog for blocked tasks | True. The known cause, a holder with a stalled disk, now loses its session (`WorkerHealthTest`). A fetch has no timeout of its own. |
| Sealed code over 64 MiB detaches a group repeatedly | Code over 32 MiB stays inside: `FaultContainmentTest.codeThatExceedsAMessageOfTheLinkStaysInside`. |
| A full disk during `SideFiles.unpackArchive` fails the job | Fixed: a disk fault is transient there. No test of its own. |
| `KeyRanges.addSamples` stalls on huge keys | Sampling stops after 64 MiB of skipped keys. Not reproduced, and no test. |
| Overlapping `cluster start-node` calls orphan a process; class loaders grow over 3,000 jobs | Not examined. |
