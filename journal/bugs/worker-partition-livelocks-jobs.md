# worker-partition-livelocks-jobs

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** One worker that was cut off from the others made all of them discard each other's stores.
- **Cause:** An unreachable store was dropped, and the worker was chosen again.
- **Fix:** `WorkerAvoidance` records the broken routes and avoids the fewest workers that explain them, always keeping two.
- **Tests:** `FaultContainmentTest.jobsAvoidAWorkerThatIsPartitionedFromTheOthers` (failed with the fix disabled), and the test of that name in `LastingFaultTest`.
- **Cost:** After a brief cut, a worker idles for 30 s or more.
