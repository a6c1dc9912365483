# waiting-driver-deadlocks-batch

- **Found by:** a tester, a model.
- **Showed as:** A driver stayed in `System.setProperty` while another waited on a latch or for a subprocess.
- **Cause:** Drivers took turns with the JVM's state, and a parked driver never counted as idle.
- **Fix:** The driver gets [a process of its own](../driver-processes.md). The lock is deleted.
- **Test:** `DriverProcessTest.blockedDriverDoesNotDelayAnother`.
- **Cost:** That of the process.
