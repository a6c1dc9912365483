# task-rename-hides-lost-purge

- **Found by:** a tester, a model, by reading.
- **Showed as:** `link open` held nothing for a lost purge, deletion or replacing ingest that had followed a task's lost rename.
- **Cause:** A task's rename was in no log.
- **Fix:** It is logged if it moves ingested files, so its source is held unless it is repeated.
- **Test:** `RestoreTest.linkOpenProtectsTheDataOfUnrepeatedChanges`, which failed with the fix disabled.
- **Cost:** One synced audit record for each such rename. The undoing of a failed job's rename is not logged, so `link open` may hold those files needlessly.
