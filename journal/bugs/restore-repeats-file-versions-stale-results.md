# Cached results of lost file versions were reused

**Found by** a tester (a model), whose part was operation. The same load commands after a restore gave the same version
numbers, and jobs returned results of the lost content.

**Cause.** Three caches on the workers identify a file by its version.

**Fix.** File versions skip a random gap of at least 2^32 at each recovery (`IdGaps`), and workers erase their result cache
when the incarnation changes.

**Test.** `CatalogIncarnationTest.nothingOfTheLostHistoryIsUsedAndIngestWorks`, which checks that no version repeats.

**Cost.** The first night after a recovery reuses nothing.
