# cyclic-exception-cause-kills-trusted-workers

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** An exception with a cycle of causes ended each worker that ran its task.
- **Cause:** Describing it threw inside a handler, and no death counted against a job.
- **Fix:** `TaskException` tolerates cycles and failing overrides. A task during which three workers end moves its job to a process of its own (`WorkerDeaths`).
- **Tests:** `FaultContainmentTest.taskThatKillsItsWorkersMovesToAProcessOfItsOwn` (failed with the fix disabled); `TaskExceptionTest` and `LastingFaultTest` (not run without the fix).
- **Cost:** An innocent task that meets three deaths also moves its job inside.
