# resume-deletes-upload-of-removed-local-input

- **Found by:** a developer, a model, who looked for the same mistake elsewhere.
- **Showed as:** A driver cleared a staging directory, moved local files there, ran a job and failed. The resume deleted the only copy.
- **Cause:** Only cluster files counted as consumed input.
- **Fix:** An earlier local file that a driver reads and removes counts as well (`LocalInputs`).
- **Test:** `ResumeTest.driverThatChangesFilesFinishesOrIsRefusedWithoutAChange` failed, in its `uploaded` driver, without the fix.
- **Cost:** One record for each such file.
