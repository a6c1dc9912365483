# retry-repeats-subprocess

- **Found by:** a developer, a model.
- **Showed as:** **Open.** A reducer's subprocess appends a row to a local file, and the task is retried. The job succeeds with the row twice.
- **Cause:** The guards see the calls of job code, and not what a subprocess or native code does.
- **Fix:** Two ways failed. Counting every subprocess as a write outside the cluster would fail each job that pipes its records through a command after any fault, which `LastingFaultTest.terminatedProcessOfAJobFailsNoJob` forbids. A seccomp filter that reported each open, rename, deletion and connection (f6207711) passed the script, and was removed again, since a tester (a model) broke ordinary jobs with it in ten minutes:
  - A script with a signal handler got `EINTR` from `open` and `rename`, with no fault. The kernel allows that until the listener has received the call.
  - Any `java`, a `sqlite3` query and `sort -T` counted as writes, so a worker's death failed the job, and a resume refused it.
  - The private `TMPDIR` that it needed was too long for Python's Unix sockets.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
