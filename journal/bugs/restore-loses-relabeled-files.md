# A restore lost files that had only been relabeled

**Found by** a tester (a model), whose part was operation. Ten minutes after a `relabel` or `release`, the last backup named
only deleted blobs.

**Cause.** Both store the same content under new blob IDs, and collection knew nothing of backups.

**Fix.** `catalog backup` records its position in the catalog. A retired version that it names stays while its path holds the
same content, and so do superseded dictionary segments. Files that are replaced with other content are
still lost, as the manual says.

**Test.** `CatalogIncarnationTest.relabeledVersionAndItsSegmentLastForTheLatestBackup`, which needs the new setting and so
was not run without the fix.

**Cost.** Relabeled data takes twice its space until the next backup. Only the latest backup is protected.
