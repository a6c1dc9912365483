# restore-loses-both-versions-of-replaced-file

- **Found by:** a tester (a model). It was a documented limit before.
- **Showed as:** After `ingest --replace` and a restore of the latest backup, neither version of the file was readable.
- **Cause:** `Namespace` kept a version for the backup only if its successor had the same content.
- **Fix:** From catalog format 8 it keeps every version that the latest backup names. A purge still erases it.
- **Test:** `PurgeAndReplaceTest.latestBackupKeepsEveryFileThatItNamesButAPurgedOne`. Three tests of that class asserted the collection that is the bug;
  they now assert the same for a lagging coordinator, whose rule is unchanged. `CatalogIncarnationTest` writes its collected file after the backup.
  What is new there failed without the fix.
- **Cost:** Three replicas of whatever existed at the backup and was deleted or replaced since. With a nightly backup that is one night's reloaded tables and
  replaced outputs, less the blocks that a reload keeps. It never exceeds the cluster's size at the backup, so a reload of everything doubles the disk use until the next one.
- **Not covered:** A forced recovery from a coordinator that was down for over ten minutes can still name a collected version. It has lost changes by definition.
