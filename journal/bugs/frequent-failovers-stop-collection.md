# Nothing was collected while leaders changed often

**Found by** a developer (a model), from a tester's lead.

**Showed as.** After five terms of 4 minutes, a deleted file's blobs were still on the disks.

**Cause.** Leases were in the leader's memory, so each leader waited 5 minutes to hear of them.

**Fix.** Renewals are log records (`LeaseTable`). Only a new, recovered or upgraded catalog waits, on the catalog clock.

**Test.** `ReplicaRecoveryTest.collectsAlthoughNoLeaderLastsFiveMinutesButNotWhatALeaseHolds`; its first form timed out before
the fix. `LeaderStateTest` became `LeaseTableTest`, with the same values.

**Cost.** One record a minute for each process with an open lease.
