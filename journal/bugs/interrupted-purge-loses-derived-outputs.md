# interrupted-purge-loses-derived-outputs

- **Found by:** an independent tester, a model.
- **Showed as:** An interrupted `purge` printed nothing, and its repetition omitted the outputs that were derived under the table's earlier name.
- **Cause:** The first purge erased the versions, and with them their former paths.
- **Fix:** A job that only a former path leads to keeps the purged path, in the new field `StoredJob.purged_paths`.
- **Test:** `PurgeAndReplaceTest.repeatedPurgeListsTheOutputsDerivedUnderAFormerPath`, which failed without the fix. The tester's script passes.
- **Cost:** A purge of renamed files passes over the catalog twice more. The counts in a repeated receipt are still those of the repetition.
