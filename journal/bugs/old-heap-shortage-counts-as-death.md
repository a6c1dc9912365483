# old-heap-shortage-counts-as-death

- **Found by:** a model, by reading.
- **Showed as:** In a scripted cluster, sessions lost a minute after a heap shortage moved an unrelated job to its own process.
- **Cause:** `WorkerDeaths` compared the shortage counts of two hellos, however far apart.
- **Fix:** Heartbeats carry the count, and a shortage expires after 30 s.
- **Test:** `FaultContainmentTest.lostSessionCountsAsADeathOnlySoonAfterAHeapShortage`, which failed before the fix.
- **Cost:** One heartbeat field.
