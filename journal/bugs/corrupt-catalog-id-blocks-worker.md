# A damaged `catalog_id` kept a worker recovering

**Found by** a tester (a model), whose part was storage. The status said that it was copying blocks.

**Cause.** Any other content was taken for another catalog's ID.

**Fix.** The worker's `incarnation` file proves which catalog it belongs to, and the damaged file is written again. So is a
damaged `blobs/format`. Otherwise the status gives the real reason.

**Test.** `ReplicaIntegrityTest.workerRepairsItsOwnFiles`.

**Cost.** None.
