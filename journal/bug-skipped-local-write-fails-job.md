# skipped-local-write-fails-job

- **Found by:** a tester, a model.
- **Showed as:** **Open.** A mapper writes a local script unless it exists, starts it, and writes a file that is named after the task. The job fails without a fault.
- **Cause:** The subprocess restarts the job. The second attempt skips the script, so `ChangedLocalPaths` takes its next path for a second name of the script.
- **Fix:** None was built. Causing the restarts before any local write would remove the case without a fault, and give each such job a process of its own.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
