# finished-driver-keeps-database-lock

- **Found by:** an independent tester, a model.
- **Showed as:** A batch hung: a driver had exited within a transaction, and a later one waited for its lock.
- **Cause:** The end of a driver closed only its cluster streams.
- **Fix:** `OpenConnections` rolls back and closes the connections that the driver's classes obtained.
- **Test:** `ResumeInterruptionTest.jobReadsASyncedStreamAndEndOfADriverClosesItsConnections` failed without the fix.
- **Cost:** A driver that has added a shutdown hook keeps its connections, since the hook may commit. File locks, and the connections of tasks, are not released.
