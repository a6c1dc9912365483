# failover-repeats-task-of-late-worker

- **Found by:** a tester (a model).
- **Showed as:** The leader was killed while the worker of a Streaming job's only task was paused for 8 s. The task ran twice, and appended 200 rows to a local file instead of 100.
- **Cause:** By reading, `TaskAdoption.awaitsWorkers` waits 10 s only if the job has a recorded write, or a returned worker reports its process. Otherwise it waits 2 s.
- **Fix:** A new leader also waits the 10 s for an inherited job whose new plan has side effects or a process of its own. It discards that plan, and plans again when the workers are back. Waiting for every inherited job was rejected: with one of 70 workers down, each failover would cost the night 8 s more.
- **Test:** `TaskAdoptionTest.noTaskRunsAgainIfEveryWorkerOfTheJobReturnsLate`, seen to fail without the fix.
- **Cost:** While a worker is absent, jobs that were not proven free of side effects resume 8 s later after a failover, and are planned twice.
