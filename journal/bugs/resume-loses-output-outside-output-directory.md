# resume-loses-output-outside-output-directory

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A resume deleted a job's rejects directory, and did not write it again.
- **Cause:** Reuse looked only at the output directory.
- **Fix:** A successful job keeps the state of each path that its tasks wrote, and is reused only while they hold. A driver that changes files gets a completion marker.
- **Test:** `ResumeTest.resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise` (`side`)
- **Cost:** None.
