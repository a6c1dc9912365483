# driver-time-zone-reverts-on-pool-thread

- **Found by:** an independent tester, a model (clients).
- **Showed as:** A driver set its zone and configured jobs from a parallel stream. Some jobs got day boundaries in UTC.
- **Cause:** `ProcessStateLock` restored the original state once all non-daemon threads waited. Daemon, pool and virtual threads ran on, under the original state or another driver's, and a pool thread's own change was not seen at all.
- **Fix:** A hold is suspended only when another driver needs it, and only if no thread that has run the driver's code is running. Driver code resumes the hold at each method entry, in each handler and after each blocking call, on any thread. A driver that waits in an executor now lets others run too.
- **Test:** `DriverStateTest`, with six kinds of thread. Without the fix, four saw a wrong zone and two hung.
- **Cost:** A check of about three memory reads and two hash lookups for each method call of a driver; not measured. Tasks are not affected.
