# task-shutdown-hook-loses-rows

- **Found by:** a tester, a model.
- **Showed as:** A mapper closed its buffered writer in a shutdown hook. The job succeeded with none of 400 rows in the files.
- **Cause:** `Runtime.addShutdownHook` was dropped, and the job's process is killed, so the hooks of Hadoop's `ShutdownHookManager` never ran.
- **Fix:** `TaskExit` runs both kinds at the end of each task, under the task's guards, so a hook's write takes the permit. They run one after another on the task's thread, since a thread would give every job with such a library a process of its own. A task that adds a hook is not cached, because the hook runs after its effects were recorded. A logging library's hook is still dropped, and a cancelled task runs none.
- **Test:** `TaskEnvironmentTest.endOfATaskRunsItsShutdownHooksInEveryRun`, `TaskExitTest`. No test was run without the fix.
- **Cost:** One object for each task. Splits that add a hook are not reused.
