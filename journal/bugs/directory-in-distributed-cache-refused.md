# directory-in-distributed-cache-refused

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** `addCacheFile` of a cluster directory failed.
- **Cause:** The stage key asked for a file's version.
- **Fix:** It takes the digest of the whole tree. A `setup` that reads such a directory is not cached.
- **Test:** `ResumeTest.resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise` (`cache`)
- **Cost:** None.
