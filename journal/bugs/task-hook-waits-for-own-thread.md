# task-hook-waits-for-own-thread

- **Found by:** a tester (a model).
- **Showed as:** A task's shutdown hook that joins the task's thread, or throws an `Error`, fails the job.
- **Cause:** `TaskExit` runs the hooks on the task's thread, with no timeout. It is a regression of running them at all; dropping them lost rows.
- **Fix:** Job code's `Thread.join()` returns at once for the task's thread when the hooks have begun, and what a hook throws is only printed. An error of the JVM or of the engine still fails the attempt. A timeout was rejected, since it would drop what the hook writes after the join.
- **Test:** `TaskEnvironmentTest.endOfATaskRunsItsShutdownHooksInEveryRun`, seen to fail without the fix.
- **Cost:** None. A hook that polls `isAlive` still waits until the task's timeout fails the job.
