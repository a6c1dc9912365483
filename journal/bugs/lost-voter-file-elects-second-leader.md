# A lost voter file elected a second leader

**Found by** a tester (a model), whose part was consensus. Two coordinators that were never admitted elected it, and an
acknowledged change was lost.

**Cause.** Without `raft-meta.conf`, Ratis took the voters from the node configuration.

**Fix.** Each snapshot holds its voters under its checksum, and the file is written from it at each start. A snapshot of an
earlier release names none, so the gap lasts until the first new one.

**Test.** `CoordinatorFaultTest.votersComeFromTheSnapshotAndNotFromADamagedFile`.

**Cost.** One field in the snapshot header.
