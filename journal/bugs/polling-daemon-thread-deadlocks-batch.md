# polling-daemon-thread-deadlocks-batch

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** A driver with a daemon thread in `BlockingQueue.poll` kept another from setting a property. A regression by [an earlier fix](driver-time-zone-reverts-on-pool-thread.md).
- **Cause:** `DriverThreads` counted a thread as running in every blocking call that it did not list.
- **Fix:** It lists polls, locks, parks, waits for a subprocess, blocking reads and Guava's uninterruptible calls. An unlisted call still counts as running: that delays other drivers, and cannot give a wrong zone.
- **Test:** `DriverStateTest`, case `blocked-daemons`; it hung without the fix. The tester's script passed on one later run.
- **Cost:** None.
