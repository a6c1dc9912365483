# one-full-disk-blocks-jobs

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** Jobs made no progress while one trusted worker's disk was full.
- **Cause:** The failing worker was chosen again and again.
- **Fix:** `JobFailures` and `WorkerAvoidance` keep a job's tasks from a worker that fails them or cannot serve its store, with a doubling delay. A worker with a stalled disk stops its task heartbeats.
- **Tests:** `FaultContainmentTest.jobAvoidsAWorkerThatFailsEveryTask` and `WorkerHealthTest` (failed with the fix disabled); `LastingFaultTest.jobsAvoidAWorkerWithAFullDisk`.
- **Cost:** Each job still fails two attempts on that worker.
