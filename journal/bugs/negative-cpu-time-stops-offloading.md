# negative-cpu-time-stops-offloading

- **Found by:** a tester (a model), on 7 + 90 machines.
- **Showed as:** In 2 of 4 nights without a fault, no task left the trusted pool after about 15 s, until the leader changed.
- **Cause:** `Interleaver` divides the CPU time of shared rounds by each job's elapsed time, while `SlicePass` measured its comparison in
  the thread's CPU time. On a contended core the second exceeded the first, and their difference was a negative sample. An estimate rises
  by a factor, so each later sample multiplied it by 1.4. An estimate of zero needed thousands of samples to recover.
- **Fix:** `VerificationTime` gives the comparison its share of the slice's own charge. `CostModel` ignores a sample that is not positive, and the
  leader logs a negative one. An untrusted worker's CPU time counts for at most the time since its task was submitted.
- **Tried:** Raising such a sample to 10 µs. The simulated night then still took over 1.25 times as long, since a job that seems free stays inside.
- **Test:** `TaskRunnerTest.comparisonIsWithinTheCpuTimeOfAnInterleavedSlice` (190 ms of 108 ms before the fix), and
  `PlacementTest.wrongFirstCpuTimesDoNotSlowTheNight` and `untrustedCpuTimeIsAtMostTheElapsedTime`. All failed without the fix.
- **Cost:** Two reads of the clock for each job and round, in place of two system calls for a first block.
