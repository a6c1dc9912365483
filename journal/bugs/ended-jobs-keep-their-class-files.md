# ended-jobs-keep-their-class-files

- **Found by:** a tester, which is a model.
- **Symptom:** The third of several consecutive jobs, each with a derived combiner and 136 MiB of other classes, exhausted 512 MiB trusted workers.
- **Cause:** `CombiningShuffle` caches the loaders of rewritten reducers by their `JobCode`, and `JobRuntime.releaseCode` left those entries.
- **Fix:** It removes them. By reading, every other cache with a `JobCode` key is invalidated on eviction, or has weak keys and values without class files.
- **Test:** `CombiningShuffleTest.releasedCodeIsCollected`, which failed without the fix.
- **Cost:** None.
