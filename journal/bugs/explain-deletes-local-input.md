# explain-deletes-local-input

- **Found by:** an independent tester, a model.
- **Showed as:** `explain` dropped a driver's upload and deleted its local source, so the file existed nowhere.
- **Cause:** Only one overload of `copyFromLocalFile` kept the source. A driver's own deletions and SQL ran as well.
- **Fix:** The other overload and `FileUtil.copy` keep the source, and `FsShell`'s `-moveFromLocal` fails. `DryRunGuard` fails the driver before it removes an earlier local file after a dropped write, or runs SQL that may change or delete rows.
- **Test:** `CommandLineTest.explanationKeepsTheSourceOfADroppedUpload` and `DryRunGuardTest`. The first failed without the fix.
- **Cost:** A driver that empties its table before its first job cannot be explained. Subprocesses, requests and method references still run.
