# resume-misses-archiving-after-driver-failure

- **Found by:** an independent tester, a model.
- **Showed as:** A driver failed after `submit`. Its job archived the input and committed, and the resume emptied the output.
- **Cause:** The call's record had ended, so the tasks' later changes were never added.
- **Fix:** A record lists the succeeded jobs that it covers, and a resume adds the changes of all others.
- **Test:** `ResumeTest.jobThatArchivesItsInputAfterItsDriverFailedKeepsItsOutput` failed without the fix.
- **Cost:** A new field of `DriverCall`.
