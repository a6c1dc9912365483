# failover-repeats-task-of-late-worker

- **Found by:** a tester (a model).
- **Showed as:** The leader was killed while the worker of a Streaming job's only task was paused for 8 s. The task ran twice, and appended 200 rows to a local file instead of 100.
- **Cause:** By reading, `TaskAdoption.awaitsWorkers` waits 10 s only if the job has a recorded write, or a returned worker reports its process. Otherwise it waits 2 s.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/failover-repeats-task-of-late-worker`, which is expected to fail. The way in which it gets the Streaming jar was changed after its last run.
