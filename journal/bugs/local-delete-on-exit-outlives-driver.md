# local-delete-on-exit-outlives-driver

- **Found by:** a tester, a model.
- **Showed as:** A loader found the lock file of the driver before it, and loaded nothing.
- **Cause:** Local `deleteOnExit` paths stayed until the command ended.
- **Fix:** The driver gets [a process of its own](../driver-processes.md).
- **Test:** `DriverProcessTest.driverEndsAsItsJvmDoesBeforeTheNextOneStarts`.
- **Cost:** That of the process.
