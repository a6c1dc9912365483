# resume-refuses-deletion-from-second-table

- **Found by:** an independent tester, a model.
- **Showed as:** A resume fails with "the driver's SQL was not run" if a loader deletes from a second table before it empties its job's table. No row changes.
- **Cause:** [`ReloadGuard`](bug-resume-deletes-rows-then-refuses-job.md) cannot know whether the deletion from the job's table will follow.
- **Fix:** Open; no change was tried. A check of foreign keys is not enough: the second table may be a partition, a view or a synonym of the job's, or have a trigger. A resume would then delete the rows and refuse to write them again. Counting the rows of the job's table before and after the statement may decide it.
- **Test:** `open-bugs/resume-refuses-deletion-from-second-table`, expected to fail. Its control empties the job's table first.
