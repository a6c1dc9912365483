# An unreadable block that listed a dead worker stopped the search for later labels

**Found by** a tester (a model), by reading.

**Showed as.** The search never ended, so `ingest --wait` did not return, and the block's sanitized copy stayed outside unsearched.

**Cause.** A block with a replica on a silent worker waited for that worker without a bound.

**Fix.** While most workers are live, one that has been silent for 60 s is not awaited, and the block is withdrawn. Otherwise the cluster
may be restarting, and the search waits.

**Test.** `BlockWithdrawalTest.unreadableBlockDoesNotWaitForALostWorker` failed before the fix.

**Cost.** If all holders of a block are down for a minute during a search, the block maps inside until a `relabel`.
