# resume-deletes-other-jobs-files-in-shared-directory

- **Found by:** an independent tester, a model.
- **Showed as:** A resumed driver skipped Monday, which a shared directory already held, and Tuesday's commit deleted Monday's file.
- **Cause:** Jobs that add to one directory were matched by their number.
- **Fix:** If the driver has looked at or changed any file, or has run a query, a job replaces an earlier one's files only if their settings are equal and the earlier input still exists.
- **Test:** `WriterFencingTest.resumedJobKeepsTheFilesOfAJobThatItsDriverMayHaveSkipped`; its first case failed without the fix.
- **Cost:** After a change of its settings, such a job leaves the earlier files that it does not overwrite, as a new run does.
