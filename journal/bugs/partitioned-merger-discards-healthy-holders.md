# partitioned-merger-discards-healthy-holders

- **Found by:** a tester (a model).
- **Showed as:** One untrusted worker that cannot connect to its peers has their partials recomputed inside. The output is exact.
- **Cause:** `MergeScheduler` believes one merger's report of lost holders.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/partitioned-merger-discards-healthy-holders`, which is expected to fail.
