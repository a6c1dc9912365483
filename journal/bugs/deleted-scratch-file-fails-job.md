# deleted-scratch-file-fails-job

- **Found by:** a tester, a model.
- **Showed as:** A mapper wrote and deleted a local file with a random name. A restart of the job, even without a fault, then failed it.
- **Cause:** The catalog kept the deleted file's path, so the next attempt's name counted as a second file.
- **Fix:** An attempt returns the permits of the files that it has deleted, at its next local write and when it ends. A name with a number of four digits also causes the job's restarts before the first write. The job still fails, with an error, if the attempt is lost before that, or if a retry uses a new scratch name before it rewrites a file that the earlier attempt left.
- **Test:** `RepeatedTaskTest.taskThatHasDeletedItsScratchFileRunsAgain`; not run without the fix.
- **Cost:** One more log record for each deleted file.
