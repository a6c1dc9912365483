# drain-ignores-detached-run

- **Found by:** a tester, a model.
- **Showed as:** A drained worker's restart failed the detached run that it hosted.
- **Cause:** A drain counted only tasks and jobs.
- **Fix:** A worker's status names the runs that it hosts, and the command waits for them. A run that is detached between the drain and the restart can still go to that worker.
- **Test:** `DetachedBatchTest.drainWaitsForTheRunThatItsWorkerHosts`. It was seen to fail without the fix.
- **Cost:** None.
