# A restore lost files that had been written again with the same bytes

**Found by** a tester (a model), by reading.

**Showed as.** After `fs -put -f` of identical content, the blobs that the latest backup names were collected.

**Cause.** Only an ingested file has the content hash that `isNeededByBackup` compared.

**Fix.** Other files are compared by their blocks' sizes and checksums. An ingested file and one from `fs -put` count as different.

**Test.** `PurgeAndReplaceTest.versionThatABackupNamesOutlastsOnlyAReplacementWithEqualBytes` failed before the fix.

**Cost.** Such a file takes twice its space until the next backup.
