# A task read changed bytes of a local replica

**Found by** a tester (a model), whose part was storage. A job succeeded with a wrong sum.

**Cause.** A replica was verified once, and then read through a memory mapping.

**Fix.** `LocalBlobStore` copies and verifies at each read. A range is verified against page checksums from one whole read.

**Test.** `LocalBlobStoreTest`, and `ReplicaIntegrityTest.jobReadsAnIntactReplicaAndUploadsALostJarAgain`.

**Cost.** A local read copies the whole block to the heap: 0.20 to 0.27 CPU seconds for each GiB from the page cache, on a
loaded machine. No night was measured.
