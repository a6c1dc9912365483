# skipped-local-write-fails-job

- **Found by:** a tester, a model.
- **Showed as:** A mapper writes a local script unless it exists, starts it, and writes a file that is named after the task. The job failed without a fault.
- **Cause:** The subprocess restarts the job. The second attempt skips the script, so `ChangedLocalPaths` takes its next path for a second name of the script.
- **Fix:** An attempt causes the job's restarts before its first local change, if it has tested for a local file or that change creates a directory, and `RestartSites` finds another call that may cause one. Doing so before every local write would take each job whose reducer writes a report out of the untrusted pool.
- **Still open** after a fault between the two writes. The catalog then sees what it sees of `if (a.exists()) write(b) else write(a)`, which repeats its rows, so the job fails. `OpenBugTest` runs that script, and expects it to fail.
- **Test:** The `script` case of `RepeatedTaskTest.jobRestartsBeforeItsFirstLocalFile` failed without the fix.
- **Cost:** Such a job runs in its own process, in the trusted pool, one task at a time on each worker.
