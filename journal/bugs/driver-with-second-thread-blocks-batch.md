# driver-with-second-thread-blocks-batch

- **Found by:** an independent tester, a model (stress).
- **Showed as:** A driver that set a property and used `JobControl` stopped all others until its job ended.
- **Cause:** The process-state lock was released only by a driver with one thread.
- **Fix:** It is released while all of a driver's threads sleep or wait for a job. `JobControl` is rewritten with the driver. [A later fix](driver-time-zone-reverts-on-pool-thread.md) covers threads that wait in an executor.
- **Test:** `ResumeInterruptionTest.driverUnderJobControlLetsOthersRun`
- **Cost:** None.
