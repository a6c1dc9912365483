# Each withdrawal walked the whole catalog

- **Found by** a tester (a model).
- **Showed as:** Withdrawing 1,200 blocks beside 75,000 files took 20 to 25 CPU-seconds on the thread that applies the log, and other commands timed out.
- **Cause:** A withdrawal named its file by version, and the catalog has no index of versions.
- **Fix:** It also names the path. The catalog walks all versions only if the file was renamed or replaced during the search, or the record is an earlier release's.
- **Test:** `ManifestTest.withdrawalReachesAVersionThatHasLeftItsPath` covers the result; no test asserts the time.
