# retry-repeats-subprocess

- **Found by:** a developer, a model.
- **Showed as:** **Open.** A reducer's subprocess appends a row to a local file, and the task is retried. The job succeeds with the row twice.
- **Cause:** The guards see the calls of job code, and not what a subprocess, native code or a method reference does.
- **Fix:** None was built. Counting every subprocess as a write outside the cluster would fail each job that pipes its records through a command after any fault, which `LastingFaultTest.terminatedProcessOfAJobFailsNoJob` forbids. Observing a subprocess's system calls was not tried.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
