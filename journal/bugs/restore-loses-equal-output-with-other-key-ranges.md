# restore-loses-equal-output-with-other-key-ranges

- **Found by:** a tester, a model.
- **Showed as:** Four outputs were replaced with equal bytes after a backup. After its restore, all were unreadable.
- **Cause:** Versions were compared block by block, and the blocks of a part file depend on the number of idle reduce threads.
- **Fix:** Raw files are compared by their length and the CRC-32C of their whole content, composed from those of the blocks. An ingested table and a raw file have no common checksum, so they count as equal if their lengths are.
- **Test:** `PurgeAndReplaceTest.versionThatABackupNamesIsComparedRegardlessOfBlockBoundaries` and `rawVersionThatABackupNamesOutlastsAnIngestOfEqualLength` failed without the fix.
- **Cost:** Such a file takes twice its space until the next backup.
