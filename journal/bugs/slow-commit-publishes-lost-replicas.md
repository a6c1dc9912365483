# A slow commit published lost replicas

**Found by** a tester (a model), whose part was consensus. Both holders got empty disks between the check and the commit.

**Cause.** A restarted worker became `UP` from a listing that lacked the pending block.

**Fix.** A worker's listing waits for the publications in progress. A dictionary merge is checked like any publication.

**Test.** `ReplicaIntegrityTest.listingWaitsForAPublicationThatHasAskedTheWorker`.

**Cost.** A worker becomes `UP` only after those commits.
