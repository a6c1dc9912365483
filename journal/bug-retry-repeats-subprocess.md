# retry-repeats-subprocess

- **Found by:** a developer, a model.
- **Showed as:** A reducer's subprocess appended a row to a local file, and the task was retried. The job succeeded with the row twice.
- **Cause:** The guards saw only the calls of job code.
- **Fix:** A thread that starts a subprocess first gets a seccomp filter. It suspends each open for writing, rename, deletion and connection of the subprocess until the rules for job code have judged and recorded it. A subprocess that only filters records still runs again after a fault. Where the filter cannot be installed, the start itself counts as a write.
- **Test:** `SubprocessGuardTest`, and `RepeatedTaskTest.jobFailsRatherThanRepeatTheAppendOfASubprocess` and `subprocessThatWritesOnlyTemporaryFilesRunsAgain`. The bug's script failed without the fix, and passed with it.
- **Cost:** A fault now fails a job whose unfinished task's subprocess has appended, connected, or written a file with a new name outside `TMPDIR`, as a JVM does in `/tmp`. Without Linux 5.19 on x86-64 that holds for every subprocess. Subprocesses cannot gain privileges, as was already so under the systemd units.
