# Deleted blobs kept their disk space

**Found by** a tester (a model), whose part was storage. A purge was confirmed, and the disk stayed full.

**Cause.** Cached memory mappings were released only by a full garbage collection.

**Fix.** Blobs are no longer mapped. A dropped dictionary index still keeps its unlinked file until it is collected.

**Test.** `LocalBlobStoreTest.readsMapNoFile`.

**Cost.** See [verified reads](corrupt-local-replica-is-read-unverified.md).
