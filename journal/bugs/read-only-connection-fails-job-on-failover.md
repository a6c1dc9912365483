# read-only-connection-fails-job-on-failover

- **Found by:** a tester, a model.
- **Showed as:** A mapper made one HTTP request in `setup`, and the coordinator leader was killed. The job failed with "has written outside the cluster".
- **Cause:** The task held the write permit, and no leader could continue it.
- **Fix:** The new leader [adopts](../task-adoption.md) it.
- **Test:** `RepeatedTaskTest.newLeaderAdopts*`, `TaskAdoptionTest`. Two older rows of `RepeatedTaskTest` expected that failure after a leader's death. They now kill the worker, and assert the same. No test was run without the fix.
- **Cost:** See the design entry.
