# Where the time goes after the speed work

A model ran and analyzed this. Every figure is one run, and is measured unless marked.

## Questions

Written before any machine was started. One machine cannot answer them: its cores are shared by both pools, and it has no link.

1. On 7 + 90 machines, is the cold night at most half of bbf7751b's on the same machines? Is ingest twice as fast, and is `release --wait` within 5% of the link's time?
2. On 70 trusted machines with ten times the rows, does the night take at most 1.25 times as long? Are the limits of [the last table](full-size-table.md) gone: the merge on one worker, and calls from every task to every store?

## 7 + 90 machines, 2.8 million rows, 200 Mbit/s

Seconds for the whole command, on the same machines. **The night and ingest miss their targets.**

| Step | Limit | bbf7751b | 9ff15d46 | 74c33361 | Target | Result |
|---|---|---|---|---|---|---|
| Cold night | 5.5 | 97.7, 102.5, 108.6, 103.5 | 80.7, 82.9, 86.3 | **75.7** | 51 | **Missed**: 0.73 of bbf7751b's median |
| Warm night | 5.5 | 74.1 | 60.9 | **59.5** | | 0.80 |
| Ingest | 81 | 372 | **288** | | 186 | **Missed**: 1.29 times the rate |
| `release --wait` | 428 | 459 | **430** | | 449 | Met |
| Cold night's task CPU, trusted | | 386 to 433 | 290 to 307 | 283 | | |
| The same, untrusted | | 3,050 to 3,198 | 1,628 to 1,707 | 1,629 | | |

In all 11 nights, all 1,297 files equaled the reference's digests. bbf7751b never stalled on a negative CPU time.
The cold nights ran in the order A, A, B, A, B, B, A, C, where A to C are the three commits. A cold night follows a restart of every JVM by 25 to 60 s, and a warm night follows a cold one.
74c33361's nights read the data that 9ff15d46 had loaded. Nights use `auto` without reuse.

The setup, the method and the limits are those of [the last table](full-size-table.md#the-limit), with the same bytes for each trusted core and for each bit of the link's rate.
Its word loop ran at 348 MB/s here too, from 211 on the slowest machine to 553 on the fastest. Traffic goes through tunnels that use the machine's core, which inflates the time outside the JVM.

Times below are seconds from the step's start, or from the first submission; the client needs 3.4 s before that. Of 7 machines, the one at 90% is the last.
The load is that of 9ff15d46, and the nights are those of 74c33361.

| Phase | From | Limit | Half | 90% | Last | One request: median, p99 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Ingest: scan | 3 | 8 | 43 | 55 | 55 | File: 4.5, 12 s | The same 17 files took longer; no other worker scans them |
| Ingest: compare 16 files, merge | 55 | 5 | | | 65 | File: 1.7, 2.4 s | |
| Ingest: sanitize | 65 | 68 | 274 | 288 | 288 | File: 22, 54 s | A late file. Idle workers took 7 files from others. |
| Release: index | 2 | 17 | 111 | 140 | 140 | 8 blocks: 5.0, 19 s | A slower machine |
| Release: upload | 0 | 428 | 426 | 429 | 430 | Not timed | Waiting for the link |
| Cold: plan | 0 | | 3.6 | 5.6 | 5.6 | Job: 0.04, 1.6 s | |
| Cold: map outside | 1 | 1.3 | 29 | 30 | 30 | Task: 1.0, 3.0 s | No straggler |
| Cold: complete and map inside | 2 | 1.3 | 53 | 54 | 54 | Task: 0.04, 0.48 s | No straggler |
| Cold: replay | 56 | | 63 | 71 | 71 | Fetch: 0.014, 0.08 s | Two late tasks |
| Cold: reduce | 49 | 0.6 | 72 | 72 | 72 | Fetch: 0.13, 4.6 s. Run: 0.06, 0.8 s. Write: 0.10, 0.5 s | No straggler |
| **Cold night**, by job | | **5.5** | 58 | 69 | **72** | | Per-account reduces, and two joins that are mapped last |
| **Warm night**, by job | | **5.5** | 43 | 53 | **56** | | The same. Maps end at 23 s outside, and at 40 s inside. |

Percent of the machines' time:

| Phase | Computing | Sending: network threads | Kernel, tunnels | Waiting for disk | Steal | Idle, waiting for |
|---|---|---|---|---|---|---|
| Scan, to 48 s | 72 | 3 | 14 | 0 | 3 | 8, slower workers |
| Sanitize, to 280 s | 62 | 8 | 16 | 0 | 9 | 5, slower workers |
| Index, to 135 s | 68 | 2 | 10 | 0.1 | 4 | 17, slower workers |
| Upload, untrusted | 1 | 1 | 8 | 0 | 3 | 87, the link |
| Cold, 0 to 29 s, trusted | 82 (JIT 16) | 3 | 8 | 0.1 | 3 | 4, the first tasks |
| The same, untrusted | 78 (JIT 14) | 3 | 6 | 0 | 3 | 10, the first tasks |
| Cold, 29 to 69 s, trusted | 67 (JIT 9) | 12 | 11 | 0.1 | 6 | 3, the shuffle |
| The same, untrusted | 1 | 1 | 4 | 0 | 1 | 94, the trusted pool |
| Warm, 0 to 53 s, trusted | 72 (JIT 4) | 9 | 10 | 0.1 | 5 | 3, mostly the shuffle |

## What stands in the way

Sample shares are of three trusted workers in the cold night of 74c33361, or of two in the ingest of 9ff15d46, and include callees.

1. **The trusted cores still bound the night**: they are 96% busy. The untrusted pool's work halved, but it now idles for 59% of the night, and `batch status` forecasts no gain beyond 41 workers.
   The target needs a third less work inside, and no single cost is that large except the mappers on deferred rows:

   | Work | Share |
   |---|---|
   | `OriginalRun.mapRow` | 36% of the samples. `countSyllables` takes 10%, a quarter of it in the `ThreadLocal` lookup of `RoundCache.findLastTable`. |
   | Adding results to the stores | 15% of the samples |
   | Comparing each job's first block with its unmodified classes | 11% of the samples. In each cold night one task of it took 8 to 16 s, on one slow worker. |
   | Reducing; sorting for a reader | 8% and 7% of the samples |
   | Compilation; network threads; kernel and tunnels; steal | 12%, 9%, 10% and 5% of the cores' time |

2. **Ingest is bound by the trusted cores.** Its threads use 142 s of each core, against 197 s on bbf7751b. Network threads, the kernel, the tunnels and steal take another 95 s, and did not shrink.
   Sanitizing is 63% labeling and 23% encoding. The scan is no faster than before, and is 76% `ValueCollector.collectValues`.
3. **`release --wait` met its target with a partial index**, as bbf7751b had. Each index stopped at its share of the disk, 3.0 to 3.5 GB. A complete index was not measured.
4. **The warm-up takes 12 to 16 CPU-seconds of a trusted worker, and does not stop at once.** On 9ff15d46, it used 4.6 s of each worker during an ingest, and up to 2.7 s during the first cold night. The later nights waited for it.
