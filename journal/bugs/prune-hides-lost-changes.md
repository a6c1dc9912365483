# prune-hides-lost-changes

- **Found by:** a tester, a model.
- **Showed as:** `audit prune` deleted the record of a relabeling that a restore then lost. `link open` held nothing, and the column left.
- **Cause:** `link open` ignored prunes.
- **Fix:** A `prune` record has the latest catalog time that it covers in each incarnation, and workers keep it. If that time is lost, `link open` holds all files. This includes a prune between the restore and `link open`.
- **Test:** `RestoreTest.linkOpenHoldsAllFilesIfRecordsOfLostChangesWerePruned`, which failed with the fix disabled.
- **Cost:** One field of `AccessRecord`, and one more read of the log for each prune. All files need a `release` in that case.
