# side-file-wait-fails-other-job

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** A job timed out while it waited for another job's link of the same side file.
- **Cause:** The wait counted toward `mapreduce.task.timeout`.
- **Fix:** It no longer does, and a job that waits 20 s for one task gets a process of its own.
- **Tests:** `LastingFaultTest.sideFileOfALongTaskDoesNotTimeOutAnotherJob` (not run without the fix; the script fails on the released build).
- **Cost:** That job then runs inside.
