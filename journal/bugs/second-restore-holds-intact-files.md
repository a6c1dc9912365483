# second-restore-holds-intact-files

- **Found by:** a tester, a model.
- **Showed as:** After two restores with no `link open` in the history between them, `link open` held files whose changes were repeated.
- **Cause:** `LostChanges` counted only the current incarnation's records as repetitions.
- **Fix:** Every kept record counts; [`PoolMode` says which are](forced-recovery-clock-hides-lost-changes.md).
- **Test:** `LostChangesTest.repetitionThatASecondRestoreKeepsStillCounts`, which failed with the fix disabled.
- **Cost:** None.
