# Cold workers

## Problem

On new processes, a wide night of 250,000 rows took 47 s on 2 + 26 cores, and a later night 25 to 28 s. CPU time for each second
showed that the untrusted pool is fully busy 3 s after the first submission, and that the two trusted workers are saturated from
then to the end. So the makespan is a trusted worker's CPU time: 26 to 30 s of tasks, 7 s of C2, 4 s of C1, and 4 to 7 s for the rest.

Unless they say otherwise, figures are CPU-seconds of 2 + 3 pinned workers on a machine with a load average of 30 to 60, with all
mappers outside. Each is one run, and equal runs differ by up to a tenth. "Side by side" means two clusters on the same cores.

## Changes and their own gains

| Change | Measure | Before | After |
|---|---|---|---|
| Pre-touch a dedicated worker's heap | Makespan, 10,000 rows; the heap was also smaller | 38.1 s | 26.4 s |
| Warm up on sample jobs while idle | Makespan, 2 + 26 cores of an idle machine, 250,000 rows, alternating, exact | 39.9, 36.8, 41.3 s | 34.3, 36.9, 37.3 s |
| | Trusted CPU time of those nights | 109, 101, 111 | 96, 102, 103 |
| One loop in each method of the radix sort | Share of the trusted workers' C2 time; 40,000 rows before, 120,000 after | 22% | 3% for the largest part |
| Register HDFS's default files at the start | Samples that parsed XML again, of the task threads' 4,488 | 117 | Not measured |
| One dictionary listing for the plans that arrived together | Blocking calls on the task thread | One for each job | Not measured |
| A young generation of 96 MB for light commands | A batch of 180 jobs, system time; wall time was equal | 1.5 | 1.0 |

**Page faults.** On the development VM, the first touch of a gigabyte cost 8.2 s of system time, and 0.6 s once the guest had used
that memory. It appeared as task time, and as young collections of 1.4 s. On the idle machine, whose memory an ingest had touched,
one pair of nights showed no gain (42.9 s without, 47.2 s with, on a contended host), and touching 56 GB delayed the start by 20 s.
A local worker therefore touches half of its heap.

**The warm-up moves cost out of the night, and does not remove it.** It takes 5 to 10 CPU-seconds on each worker, and needs about
10 idle seconds; the nights above had them. The two ranges overlap. A night that follows the start at once, or an ingest that keeps
the trusted workers busy, leaves less of the gain. Eight rounds in place of two cost a trusted worker 10 s more, and saved at most
another 0.3 s of C1 time. The samples are product reviews, and share no code or data with the benchmark, though they use the same
idioms. The AOT caches are now trained on them too.

With these changes and a shorter reduce stage, an unpinned cluster of 2 + 4 workers on 6 cores ran 180 jobs over 100 rows in 8.1 s
as its first batch, and then in 7.1, 6.0 and 4.8 s. One such job took 2.5 s as the cluster's first, and then 1.27 to 1.53 s in six runs.

## What failed

| Option | Trusted, untrusted | Comparison |
|---|---|---|
| Without the AOT caches' method profiles | 31.2, 57.3 | 30.9, 56.4 |
| `AOTCompileEagerly` | 28.8, 56.4 | The same |
| No profiles, and C1 thresholds 4 to 5 times higher | 34.1, 58.5 | 30.1 to 30.3, 53.1 to 57.2 |
| `Tier2ProfileDelayFactor=20` | 31.0, 54.6 | The same |
| No on-stack replacement, and less inlining | 29.4, 72.6 | The same |
| No background compilation, which would also block heartbeats | 30.3, 49.1 | The same |
| Task threads at a lower priority than the compilers | 41.3, 84.2 | 41.5, 85.7, side by side, 40,000 rows |
| Less C1 inlining, no inlining of the engine's entry points, no C2 for ASM | 39.7, 87.6 | 38.8, 88.3, side by side |
| Fewer loop optimizations | 40.4, 105.6 | The same, in another run |

Less inlining saved a fifth of the compilers' time, and the slower code spent it again.

## Wrong guesses

- Class loaders. Jobs with equal classes already share them in both pools, and loading is under 2% of a cold worker's samples.
- Planning. It takes about 2 CPU-seconds on each trusted worker, and the pool waits only for the first plans.

What is left is flat. A trusted worker's C2 time is spread over 300 methods, and its C1 time over more than 1,000.
