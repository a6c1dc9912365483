# Outdated voters in memory elected a second leader

**Found by** a tester (a model). After three partitions, two of five coordinators acknowledged writes beside the other three, whose
write was then lost. With three coordinators the same fault left a readmitted one `RECOVERING`.

**Cause.** Ratis 3.3.1 adds a batch's configuration entries to its memory before it appends the batch. If the append truncates the
log, it removes every configuration from that index on, the new ones too. By reading, it also drops those that follow a repeated
batch, and after a snapshot it holds the leader's latest configuration, which the next batch removes again.

**Fix.** After each request that can change the log, `VoterSynchronizer` sets the voters to those of the log's last configuration
entry, or of the snapshot. Ratis has no public method for that, so it calls one by reflection; a release without that method fails at
the start. Delivering a truncating batch twice would have needed no reflection, but covers only the first of the three paths.

**Test.** `CoordinatorGroupTest.memberWhoseLogIsTruncatedLearnsTheVotersOfTheSameBatch` failed without the fix, and `RaftGroupFaultTest` [found the two leaders](../absent-voters.md#tests).

**Cost.** A follower appends a batch on the thread that received it, and reads each entry once more from Ratis's cache.
