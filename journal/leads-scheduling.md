# Leads on recovery, scheduling and workers

| Lead | Result |
|---|---|
| A priority may be lost in a failover | Fixed: `job priority` returns once the catalog has it. No test of its own. |
| A kill or a timeout commits partial JDBC rows | Fixed with [the cancelled reducer](bugs/healthy-jdbc-reducer-commits-twice.md). |
| An upgrade must empty the cache | Not real, by reading: the cache's `platform` digest covers the name, size and time of every jar. |
| A mismatch is lost if its finder and the leader die together | [Fixed](bugs/mismatch-lost-with-its-finder.md). |
| A comparison that did not run counts as passed; a failed sample is never refunded | Fixed. `ExactRecoveryTest.workerIsComparedUntilAComparisonHasRunAndAgainAfterItsRestart` covers the first. |
| `job kill` is ignored while a refused commit is retried | Fixed: `FaultContainmentTest.killEndsAJobWhoseCommitKeepsBeingRefused`. |
| Another job's exhausted heap fails a plan | Fixed: `FaultContainmentTest.heapThatAnotherJobExhaustsDoesNotFailAPlan`. |
| A hung job process has no watchdog | [Fixed](bugs/paused-job-process-blocks-job.md). |
| A reduce task's polling defeats the watchdog for blocked tasks | A holder with a stalled disk loses its session (`WorkerHealthTest`), and one with blocked job code [fails the fetch](bugs/blocked-fetch-ignores-task-timeout.md). |
| Sealed code over 64 MiB detaches a group repeatedly | Code over 32 MiB stays inside: `FaultContainmentTest.codeThatExceedsAMessageOfTheLinkStaysInside`. |
| A full disk during `SideFiles.unpackArchive` fails the job | Fixed: a disk fault is transient there. No test of its own. |
| `KeyRanges.addSamples` stalls on huge keys | Sampling stops after 64 MiB of skipped keys. Not reproduced, and no test. |
| Overlapping `cluster start-node` calls orphan a process | [Fixed](bugs/overlapping-starts-orphan-node.md). |
| A keepalive timeout's `CANCELLED` is not retried | [Fixed](bugs/reset-call-is-not-repeated.md). |
| A refused trusted worker shows as `UP` | [Fixed](bugs/refused-trusted-worker-shown-up.md). |
| The first call on a failed channel fails although the peer has restarted | True by reading, and costs a retry. Not changed: waiting for the connection would delay every call to a silent host by 5 s. |
| Link bytes are miscounted when a group leader sends into a cut and never returns | True by reading. Only that worker has counted those bytes, and they never arrived. |
| The projected finish is too long early in a night; class loaders grow over 3,000 jobs | Not examined. |
| `ChaosTest` once missed its 3% by the bytes that a killed gateway never read | Not reproduced. Reading showed two ways to miss that epoch's report, and both are closed. The leader kept only 8 reports of a worker, which attachments that keep timing out would displace; it keeps 256 (`PoolStateTest.restartedGatewayGetsTheReportOfItsEpochAfterManyOthers`). A restarted gateway was `UP` before its totals included the reports; it is `RECOVERING` until then. |
| A disk stall of over 8 s ends open file tasks | Intended, by reading: the client repeats them, on another worker where it can, for at least 60 s. |
| `WorkerDeaths` counts a pause after an old heap shortage | [Fixed](bugs/old-heap-shortage-counts-as-death.md). |
| A stale `mismatches` file may exclude a replaced untrusted worker | True by reading, and intended: a trusted worker that was down cannot know whether its finding was acted on. It drops the line after about a minute without a job, and the exclusion ends with a later leader change, as any other. |
| A gateway without a route to the link stays `UP` | [Fixed](bugs/gateway-without-route-shown-up.md). |
| Gateways stay `UP` if all of them lack a route to the link | True, and stated in `docs/untrusted-pool.md`. Only gateways dial across the link, so no trusted node can tell that from a pool that is down. The pool's workers are `DOWN`, and jobs run inside (`PoolStateTest.gatewaysAreUpAndProbeNothingWhileThePoolIsDown`). |
