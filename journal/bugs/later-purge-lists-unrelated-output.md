# later-purge-lists-unrelated-output

- **Found by:** a tester, a model.
- **Showed as:** A purge of new data at a path that was purged before listed the earlier outputs as derived from it.
- **Cause:** `StoredJob.purged_paths` was never cleared.
- **Fix:** A purge that erases versions first clears the overlapping entries.
- **Test:** The last assertion of `PurgeAndReplaceTest.repeatedPurgeListsTheOutputsDerivedUnderAFormerPath`. It was not run without the fix; the tester's script failed without it.
- **Cost:** It caused [parent-purge-loses-derived-outputs](parent-purge-loses-derived-outputs.md).
