# paused-client-overwrites-resumed-run

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A paused `batch` command continued after a resume, and replaced its output.
- **Cause:** Submissions and file changes named the run, but not the command.
- **Fix:** They carry the command's ID, and the catalog refuses one that another has replaced. Before a driver changes a database or starts a process, the client asks the catalog too; a pause between that check and the statement is not covered.
- **Test:** `ResumeInterruptionTest.earlierCommandChangesNothingAfterAResume`, `WriterFencingTest.replacedClientChangesNothingAndItsUnadoptedJobsEndWithTheResume`
- **Cost:** A log record before such statements of a batch's driver, at most five a second.
