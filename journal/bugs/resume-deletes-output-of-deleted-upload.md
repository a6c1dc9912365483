# resume-deletes-output-of-deleted-upload

- **Found by:** a developer, a model.
- **Showed as:** A driver moved a local file to the cluster, ran a job on it, deleted the upload, and failed. The resume replaced the job's output with one that lacked that file's rows.
- **Cause:** An upload before any deletion counted as repeatable, whatever became of it.
- **Fix:** At the end of a call, no removed local input counts as relocated if a file that the driver wrote for a job has changed.
- **Test:** `ResumeTest.driverThatChangesFilesFinishesOrIsRefusedWithoutAChange`, with its `upload-deleted` driver, failed without the fix.
- **Cost:** A loader that also deletes a temporary job input is refused. A call that is interrupted after it has deleted the upload is not covered; that was not reproduced.
