# A leader with a full disk kept leading

**Found by** a tester (a model), whose part was storage. Every audited command failed.

**Cause.** Ratis appended to preallocated space, and the access log only refused.

**Fix.** `DiskMonitor` syncs a write every second, and a coordinator exits when that fails.

**Test.** `CoordinatorFaultTest.leaderThatCannotWriteExitsWhileItsLogStillHasSpace`.

**Cost.** Two fsyncs a second on a coordinator, and one on a trusted worker.
