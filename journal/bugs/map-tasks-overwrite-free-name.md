# map-tasks-overwrite-free-name

- **Found by:** a lead of a tester or reviewer, which a developer reproduced; all are models.
- **Showed as:** Two map tasks each took the next free name in the output directory. The job succeeded with `batch-0` alone.
- **Cause:** Each map task sees only its own copy of that directory.
- **Fix:** A task's files record whether it looked into the directory. If two map tasks change one path and one had looked, the job restarts with one task that runs all of them in order. Where that is impossible (different JVM options, writes outside the cluster) it fails, now also for reducers. Tasks that only overwrite one name stay parallel.
- **Test:** `TaskEnvironmentTest.tasksThatTakeTheNextFreeNameWriteOneFileEach`; both map cases lacked `batch-1` without the fix. The two failures have no test.
- **Cost:** Such a job maps twice, the second time on one thread.
