# explain-deletes-only-copy-of-local-input

- **Found by:** an independent tester, a model.
- **Showed as:** `explain` dropped an upload and let the driver remove the source: before the upload of a copy, at its exit, by a method reference, through Hadoop's classes, or by truncation.
- **Cause:** `DryRunGuard` saw only direct calls of the driver's classes, and refused only after a dropped write.
- **Fix:** It refuses any removal or move of an earlier file, and the overwriting of one that was read. Method references get bridges, and `DryRunFileSystem` reports Hadoop's calls.
- **Test:** `CommandLineTest.explanationKeepsTheSourceOfADroppedUpload`, extended, failed without the fix.
- **Cost:** A driver that deletes an earlier local file before its first job cannot be explained. Subprocesses and reflection are not guarded.
