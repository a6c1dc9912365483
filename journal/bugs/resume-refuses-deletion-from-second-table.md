# resume-refuses-deletion-from-second-table

- **Found by:** an independent tester, a model.
- **Showed as:** A resume fails with "the driver's SQL was not run" if a loader deletes from a second table before it empties its job's table. No row changes.
- **Cause:** [`ReloadGuard`](resume-deletes-rows-then-refuses-job.md) cannot know whether the deletion from the job's table will follow.
- **Fix:** A job's `OutputTable` keeps a hash of each deletion that preceded the driver's first one from that table. A resume permits a deletion that every affected job lists. It counts as a possible removal of their rows, since the second table may be a view or a partition, or be filled by the job's tasks. So if the deletion from the job's table does not follow, the job runs again and the driver fails with "check for repeated rows".
- **Test:** The `secondary` case of `ResumeSideEffectsTest.resumeRefusesADeletionBeforeItRunsOrWritesTheRowsAgain` failed without the fix. The new cases of `StatementTrackerTest` were not run without it.
- **Cost:** Up to 256 hashes in a job's record. A deletion whose text changes between the calls, apart from quoted literals, is still refused.
