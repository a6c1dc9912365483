# shutdown-hook-loses-buffered-rows

- **Found by:** a tester, a model.
- **Showed as:** A driver that closes its writer in a shutdown hook published 3,764 of 5,000 rows, with exit status 0.
- **Cause:** Its streams were completed when `main` ended, and its hooks ran when the command did.
- **Fix:** The driver gets [a process of its own](../driver-processes.md). Its session ends in `Shutdown.halt`, after all hooks.
- **Test:** `DriverProcessTest.driverEndsAsItsJvmDoesBeforeTheNextOneStarts`; on a cluster, `ResumeInterruptionTest.endOfADriverRunsItsHooksClosesItsStreamsAndEndsItsThreads`.
- **Cost:** That of the process.
