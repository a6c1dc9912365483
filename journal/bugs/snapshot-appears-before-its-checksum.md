# A follower installed a damaged snapshot and exited

**Found by** one run of `CoordinatorFaultTest.leaderReplacesADamagedSnapshotThatAFollowerNeeds` at a load average above 100.

**Showed as.** Ratis accepted the damaged snapshot, and the follower closed when it could not load it.

**Cause.** By reading Ratis: it caches the first snapshot that it finds, also between the rename and the write of the MD5
file. It then has no stored checksum to send.

**Fix.** The MD5 file is written first.

**Test.** That test; nothing forces the race.

**Cost.** None.
