# driver-file-system-is-never-closed

- **Found by:** an independent tester, a model (clients).
- **Showed as:** A driver's synced but unclosed file never appeared, and `deleteOnExit` did nothing.
- **Cause:** Hadoop closes only cached file systems, and a driver's are not cached.
- **Fix:** `FileSystem.close` and the driver's end complete its streams and delete its marked paths. A failed driver leaves only the streams that it synced. `hsync` stores nothing by itself.
- **Test:** `ResumeInterruptionTest.endOfADriverClosesItsStreamsAndEndsItsThreadsUseOfTheCluster`
- **Cost:** None.
