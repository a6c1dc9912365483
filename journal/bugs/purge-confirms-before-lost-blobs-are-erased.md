# After a restore, a purge was confirmed while a lost ingest's blobs remained

**Found by** a tester (a model), once.

**Showed as.** After a restore, a repeated ingest and its purge, `purge --status` exited with 0. The lost ingest's blob was still on disk.

**Cause.** The restored catalog does not know the blob, so it was an orphan only once the horizon had passed it.

**Fix.** A worker that enters a new incarnation stores the IDs of its blobs. After the next purge, the leader gives up those
that no file refers to. The time in a blob's ID cannot tell the incarnations apart, since a forced recovery sets the catalog clock back.

**Test.** `CatalogIncarnationTest.nothingOfTheLostHistoryIsUsedAndIngestWorks` failed before the fix, for both restores and the forced
recovery. It also restarts a worker, and checks that a blob which is being written stays.

**Cost.** A new file, `blobs/earlier_ids`, and a new catalog setting. After a purge, a second restore of a later backup finds none of
the lost blobs, which would otherwise last for 10 minutes.
