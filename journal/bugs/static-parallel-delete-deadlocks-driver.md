# static-parallel-delete-deadlocks-driver

- **Found by:** a tester, a model.
- **Showed as:** A driver hung whose static initializer deleted files with a parallel stream and `File::delete`.
- **Cause:** The reference's bridge was a method of the class under initialization.
- **Fix:** `BridgeClasses` puts all bridges into a class of their own. That also ends the exemption of [the earlier fix](static-parallel-stream-deadlocks-driver.md), so those references are verifiable reads again.
- **Test:** `DriverProcessTest.initializerMayWaitForAThreadThatCallsAnObservedReference`.
- **Cost:** One more class for each class with such a reference.
