# url-handler-factory-fails-second-driver

- **Found by:** a tester, a model.
- **Showed as:** The second driver that set a URL handler factory failed with "factory already defined".
- **Cause:** The JDK accepts one for each JVM, and no snapshot restored it.
- **Fix:** The driver gets [a process of its own](../driver-processes.md).
- **Test:** `DriverProcessTest.driverEndsAsItsJvmDoesBeforeTheNextOneStarts`.
- **Cost:** That of the process.
