# resume-empties-output-of-running-archiver

- **Found by:** an independent tester, a model.
- **Showed as:** A resume started while a job whose mappers archive their input still ran, and replaced its output with an empty one.
- **Cause:** `InterruptedCalls` looked once, at the start, and the catalog listed only a succeeded job's changes.
- **Fix:** The catalog lists a running job's changes too, and a resume waits for the jobs that have changed their input. A driver checks its own and its dependents' other jobs again before each change, each submission and its success.
- **Test:** `ResumeTest.jobThatArchivesItsInputAfterItsDriverFailedKeepsItsOutput` failed without the fix.
- **Cost:** All drivers wait for such a job, even if its settings have changed. While an earlier job with side effects runs, each of those checks is a request.
