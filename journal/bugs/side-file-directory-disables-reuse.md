# side-file-directory-disables-reuse

- **Found by:** a tester, a model.
- **Showed as:** A job reuses no block if its `setup` lists the cache, and an equal `file:` side file comes from another local directory.
- **Cause:** Since [another fix](cache-uris-are-rewritten.md), tasks see that directory, so `SetupDigest` includes it.
- **Fix:** None; this is a cost of that fix. A mapper may select a file by its directory, so reuse could give a wrong answer.
- **Test:** None.
- **Cost:** Such a job maps every block. Opening the file by its link name, without listing the cache, should keep reuse; that was not measured.
