# purge-status-confirms-lost-purge

- **Found by:** a tester, a model.
- **Showed as:** A restore lost the purge of an `fs -put` file. `link open` was silent, and `purge --status` succeeded.
- **Cause:** As in [the case of a held file](link-open-omits-already-held-file.md).
- **Fix:** `link open` names the purge.
- **Test:** `RestoreTest.linkOpenProtectsTheDataOfUnrepeatedChanges`, which failed with the fix disabled.
- **Cost:** None.
- **Not covered:** `purge --status` still reports only on the current catalog's purges.
