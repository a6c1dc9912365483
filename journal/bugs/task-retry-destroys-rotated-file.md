# task-retry-destroys-rotated-file

- **Found by:** an independent tester, a model.
- **Showed as:** After a leader change, a repeated reducer that renames `ledger` to `ledger.bak` and writes a new `ledger` lost both files. The job succeeded.
- **Cause:** A regression: the rollback before a retry removed the new file and did not undo the rename. It also knew only the version from before the job, not a mapper's, and another failed job's file could come back.
- **Fix:** `UndoLog` records what each path named before each task that changed it, for renames, deletions and directories alike. A rollback restores the path, or passes that state on to the next writer's entry.
- **Test:** `WriterFencingTest.retryFindsTheFilesThatItsEarlierAttemptRotatedOrSwapped` and `twoFailedJobsThatOverwroteOneFileRestoreTheOriginal` (one of its two orders) failed without the fix. `randomChangesAreUndone` came later: the first version of the fix kept an empty list after a rollback, and the next change stopped the coordinators. `RepeatedTaskTest.filesOutsideTheOutputDirectoryGetEachLineOnce` kills and pauses real processes.
- **Cost:** A failed job's renames are undone too, which Hadoop leaves. Snapshots of format 4 have a new item.
