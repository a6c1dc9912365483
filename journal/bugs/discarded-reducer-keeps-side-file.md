# discarded-reducer-keeps-side-file

- **Found by:** an independent tester, a model.
- **Showed as:** After a worker's loss, rows that were partitioned at random appeared twice in files outside the output directory.
- **Cause:** An earlier attempt was undone only when its retry used the cluster's files.
- **Fix:** Each task of a job that may have side effects reads the catalog before its code runs.
- **Test:** `TaskEnvironmentTest.fileOfADiscardedAttemptIsRemovedAlthoughTheRetryUsesNoFile` failed without the fix.
- **Cost:** One call to the coordinator for each such task.
