# task-hook-waits-for-own-thread

- **Found by:** a tester (a model).
- **Showed as:** A task's shutdown hook that joins the task's thread, or throws an `Error`, fails the job.
- **Cause:** `TaskExit` runs the hooks on the task's thread, with no timeout. It is a regression of running them at all; dropping them lost rows.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/task-hook-waits-for-own-thread`, which is expected to fail.
