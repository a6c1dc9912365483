# resume-ignores-files-that-tasks-read

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A resume kept outputs whose lookup file had been corrected.
- **Cause:** Only declared inputs were in the stage's key.
- **Fix:** The leader logs the first read of each other path by a batch job's tasks before it answers, so no worker's loss can hide one. A job is reused only if those paths are as it saw them. A job that is adopted while it runs is checked again at its end. What tasks read outside the cluster is not seen; `commands.md` says so.
- **Test:** `ResumeTest.resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise` (`lookup`), `ResumeInterruptionTest.adoptedJobRunsAgainIfItsTasksLaterReadAReplacedFile`
- **Cost:** A second catalog read for each task lookup, and a log record for each distinct path that is no input. Above 1,000 paths, directories stand for their files.
