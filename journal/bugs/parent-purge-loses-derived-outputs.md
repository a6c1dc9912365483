# parent-purge-loses-derived-outputs

- **Found by:** a tester, a model.
- **Showed as:** A purge of a renamed table was interrupted, and its parent directory was purged. No receipt listed the table's derived output.
- **Cause:** [A purge that erases versions](later-purge-lists-unrelated-output.md) cleared the overlapping `purged_paths`,
  whether or not a receipt had listed their outputs. A new file at or below the path had the same effect.
- **Fix:** `purge` sends `AcknowledgePurge` after it has printed a receipt with derived outputs. Only acknowledged paths are cleared.
- **Test:** `PurgeAndReplaceTest.overlappingPurgeKeepsTheOutputsOfAnInterruptedPurge`, which failed without the fix. The tester's script passes.
- **Cost:** One more catalog record for such a purge. Catalog format 5 gains that change and `StoredJob.unacknowledged_purged_paths`.
