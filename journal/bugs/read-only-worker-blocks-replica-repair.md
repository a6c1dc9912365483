# A read-only worker blocked repair

**Found by** a tester (a model), whose part was storage. 9 of 60 blocks kept two replicas.

**Cause.** A fixed ranking chose the same failing target every time.

**Fix.** Only a worker that is up and can write is a target. One whose copies fail is joined by the next. A listed worker
that cannot store a block gives it up.

**Test.** `ReplicaIntegrityTest.repairPassesOverAWorkerThatCannotStore`.

**Cost.** A block may be copied to up to two workers too many, which delete it again. One new log record.
