# restart-keeps-local-marker

- **Found by:** a model, by reading. A developer, a model, reproduced it.
- **Showed as:** With no fault, `createNewFile` of an absent local marker gave a reducer false, where the reference gave true.
- **Cause:** The reducer's later temporary file restarted the job, and the marker stayed. Only calls such as `exists` made the [restart precede the write](skipped-local-write-fails-job.md).
- **Fix:** So does a `createNewFile` whose result is used, and a call of `Files` that throws if its target exists. [A retry after a fault](retry-finds-own-local-file.md) still finds the marker.
- **Test:** Both cases of `TaskEnvironmentTest.jobRestartsBeforeItCreatesALocalMarker` failed without the fix. Two test jobs relied on this bug to act in their first attempt only, `first-attempt` of `EnvironmentJobs` and `NeighborJobs.FailingThread`. They now test the size of a marker that they have opened; no assertion changed.
- **Cost:** Such a job runs in its own process, in the trusted pool.
