# A restore left the dictionary unmerged

- **Found by** a tester (a model).
- **Showed as:** After a restore with 20,000 files, each worker took 5 minutes to load the dictionary, and each upload listed all its segments.
- **Cause:** A restore links every segment as added, `release` asked for no merge, and a worker read the catalog once for each segment.
- **Fix:** `release` merges the dictionary if that is due, and a worker finds all missing segments in batches.
- **Test:** `DictionaryMergeTest.releaseMergesWhatIsDue`.
- **Cost:** One more listing of the dictionary's state in each `release`.
