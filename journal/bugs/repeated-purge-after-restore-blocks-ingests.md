# repeated-purge-after-restore-blocks-ingests

- **Found by:** an independent tester, a model (the operator's tools).
- **Showed as:** After a restore and the documented repeat of a purge, every ingest failed.
- **Cause:** A worker that had missed the purge still held the merged dictionary, so `DictionaryCheck` never looked at the segments. The repeated purge asked each merge to subtract segments that had no replica.
- **Fix:** After a recovery the check covers the segments too. At any time, a removed segment without a replica makes the leader rebuild the dictionary from the remaining segments, provided that all of those are confirmed.
- **Test:** `CatalogIncarnationTest.purgeOfAMergedSegmentWithoutReplicasRebuildsTheDictionary`, seen to fail without the fix. Only the reproducer covers the check after a recovery.
- **Cost:** The leader lists one directory four times a second.
