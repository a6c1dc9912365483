# resume-refuses-loader-with-intact-upload

- **Found by:** an independent tester, a model.
- **Showed as:** A resume refused a loader that had removed its local input, if it had deleted its output before the upload or had uploaded through a stream. A regression of 4e8b8c8f.
- **Cause:** Only an upload by Hadoop's copy methods before any deletion counted as repeatable.
- **Fix:** A call records the files that it wrote and its jobs read. If they are unchanged and include the name of each consumed file, the job may replace its output, provided that it reads them all. The driver's deletion of that output is left to the job, so a later refusal loses nothing.
- **Test:** The `cleared` driver of `ResumeTest.driverThatChangesFilesFinishesOrIsRefusedWithoutAChange`; its `upload-` drivers must still be refused. Without the fix, the test failed at an earlier assertion; see [that bug](resume-deletes-output-of-deleted-upload.md).
- **Cost:** A new field of `DriverCall`. Until its job ends, the driver still sees the output that it has deleted. After an interrupted call, or with an upload under another name, it is still refused. A driver that reads and removes a PID file [stays refused](local-log-or-pid-file-refuses-driver.md).
