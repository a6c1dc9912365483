# job-local-directory-is-missing

- **Found by:** a tester, a model.
- **Showed as:** A mapper could not create a file in `mapreduce.job.local.dir` or `hadoop.tmp.dir`.
- **Cause:** Only the first side file created that directory, and the reference did not set the first name.
- **Fix:** Both create it when they load the job.
- **Test:** `TaskEnvironmentTest.taskHasTheProcessOfHadoop`. No test was run without the fix.
- **Cost:** One directory for each job on each worker.
