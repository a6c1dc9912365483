# The backup for a downgrade named deleted blobs

**Found by** a tester (a model), whose part was merges. After an upgrade and a return to 0.1.0, every ingest failed.

**Cause.** The upgrade erased the segments and the merged file that it replaced.

**Fix.** It gives them a second path below `/.cordon/dictionary/retained`, which purges erase.

**Test.** `CatalogIncarnationTest.retainedDictionaryFilesLastUntilAPurge`.

**Cost.** The earlier dictionary stays on the trusted disks. A purge after the upgrade still ends the way back.
