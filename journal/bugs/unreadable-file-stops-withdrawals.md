# An unreadable file stopped the search for later labels

**Found by** a tester (a model).

**Showed as.** After a restore, other files' blocks with a labeled name stayed outside, and `ingest --wait` hung.

**Cause.** One block failed its batch, and each repetition built the same batch.

**Fix.** The batch is repeated block by block. A block that its listed workers and all live ones lack is withdrawn. One with a
silent worker waits for it, since a restart would otherwise withdraw whole datasets.

**Test.** `BlockWithdrawalTest.blockWithNoReplicaIsWithdrawnAndDelaysNoOther` failed before the fix.

**Cost.** None without a fault.
