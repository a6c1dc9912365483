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
| Ingest | 81 | 372 | 288 | **262** | 186 | **Missed**: 1.42 times the rate |
| `release --wait` | 428 | 459 | **430** | Not run | 449 | Met |
| Cold night's task CPU, trusted | | 386 to 433 | 290 to 307 | 283 | | |
| The same, untrusted | | 3,050 to 3,198 | 1,628 to 1,707 | 1,629 | | |

In all 11 nights, all 1,297 files equaled the reference's digests. bbf7751b never stalled on a negative CPU time.
The cold nights ran in the order A, A, B, A, B, B, A, C, where A to C are the three commits. A cold night follows a restart of every JVM by 25 to 60 s, and a warm night follows a cold one.
74c33361's nights read the data that 9ff15d46 had loaded; its own ingest ran last, and no night read it. Nights use `auto` without reuse.

The setup, the method and the limits are those of [the last table](full-size-table.md#the-limit), with the same bytes for each trusted core and for each bit of the link's rate.
Its word loop ran at 348 MB/s here too, from 211 on the slowest machine to 553 on the fastest. Traffic goes through tunnels that use the machine's core, which inflates the time outside the JVM.

Times below are seconds from the step's start, or from the first submission; the client needs 3.4 s before that. Of 7 machines, the one at 90% is the last.
The release is that of 9ff15d46, and the rest is 74c33361.

| Phase | From | Limit | Half | 90% | Last | One request: median, p99 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Ingest: scan | 3 | 8 | 38 | 48 | 48 | File: 3.7, 8.7 s | The same 17 files took longer; no other worker scans them |
| Ingest: compare 16 files, merge | 49 | 5 | 56 | 57 | 57 | File: 1.6, 2.2 s | No straggler |
| Ingest: sanitize | 57 | 68 | 252 | 262 | 262 | File: 22, 33 s | One late file |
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
| Scan, to 45 s | 66 | 2 | 13 | 0 | 2 | 17, slower workers |
| Sanitize, to 250 s | 67 | 8 | 15 | 0 | 9 | 1, slower workers |
| Index, to 135 s | 68 | 2 | 10 | 0.1 | 4 | 17, slower workers |
| Upload, untrusted | 1 | 1 | 8 | 0 | 3 | 87, the link |
| Cold, 0 to 29 s, trusted | 82 (JIT 16) | 3 | 8 | 0.1 | 3 | 4, the first tasks |
| The same, untrusted | 78 (JIT 14) | 3 | 6 | 0 | 3 | 10, the first tasks |
| Cold, 29 to 69 s, trusted | 67 (JIT 9) | 12 | 11 | 0.1 | 6 | 3, the shuffle |
| The same, untrusted | 1 | 1 | 4 | 0 | 1 | 94, the trusted pool |
| Warm, 0 to 53 s, trusted | 72 (JIT 4) | 9 | 10 | 0.1 | 5 | 3, mostly the shuffle |

## 70 + 409 machines, 28 million rows, 74c33361

**This is not the full size**: again no more than 500 machines were available. **The night misses its target**, 1.25 times that on 7 + 90, when the JVMs are fresh.
`batch status` forecasts no gain beyond 347 to 416 untrusted workers; 900 were not measured.

| Step, seconds for the whole command | Limit | 3d4a18c6, on other machines | 74c33361 | Against 7 + 90 | Task CPU, trusted and untrusted |
|---|---|---|---|---|---|
| Ingest | 81 | 967 | **340** | 1.30 | |
| `release --wait`, **with no rate limit** | | 661 at 2 Gbit/s | **235** | | |
| First night, on the JVMs that loaded the data | 5.5 | 156 | **89.6** | 1.18 | 3,139, 14,735 |
| Warm night | 5.5 | 143 to 160 | **75.9** | 1.28 | 3,230, 13,909 |
| Cold night, after a restart of every JVM | 5.5 | Not run | **102.8** | **1.36** | 3,171, 14,128 |

In all three nights, all 7,723 files equaled the reference's digests. The round trip was 20 ms. By a mistake in the setup, the rate limit applied only to the last night,
so `release --wait` cannot be compared with a link's time. The nights' busiest 5 s carried 0.3 Gbit/s. The word loop ran at 336 MB/s, from 140 to 507.

| Phase | From | Limit | Half | 90% | Last | One request: median, p99 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Ingest: scan | 4 | 8 | 43 | 50 | 56 | File: 4.2, 9.4 s | The same 17 files took longer |
| Ingest: compare 32 files | 57 | 4 | 73 | 74 | 81 | File: 1.1, 1.6 s | The client, on 1 to 3 cores; not profiled |
| Ingest: merge on 70 workers | 81 | 1 | 93 | 95 | 97 | Range: 12, 16 s | No straggler |
| Ingest: sanitize | 97 | 68 | 319 | 328 | 337 | File: 24, 45 s | One late file. Idle workers took 73 files from others. |
| Release: upload, at 6.1 Gbit/s | 0 | | 139 | 140 | 140 | Not timed | No straggler |
| Release: index | 3 | 17 | 148 | 193 | 235 | 8 blocks: 6.4, 20 s | A slower machine, 221 MB/s, that was never idle |
| Cold: plan | 0 | | 18 | 22 | 26 | Job: 3.0, 19 s | Loading the dictionary |
| Cold: map outside | 17 | 2.8 | 65 | 65 | 65 | Task: 0.76, 2.5 s | No straggler |
| Cold: complete and map inside | 8 | 1.3 | 66 | 68 | 74 | Task: 0.004, 0.52 s | One task of 8 s |
| Cold: replay | 69 | | 85 | 88 | 97 | Fetch: 0.010, 0.41 s | Late tasks |
| Cold: reduce | 62 | 0.6 | 97 | 98 | 99 | Fetch: 0.93, 15 s. Run: 0.70, 5.5 s. Write: 0.15, 7.1 s | No straggler |
| **Cold night**, by job | | **5.5** | 73 | 97 | **99** | | Queued reduce tasks |
| **First night**, by job | | **5.5** | 59 | 81 | **83** | | The same. Maps run from 1 to 57 s. |
| **Warm night**, by job | | **5.5** | 60 | 72 | **73** | | The same |

| Phase | Computing | Sending: network threads | Kernel, tunnels | Waiting for disk | Steal | Idle, waiting for |
|---|---|---|---|---|---|---|
| Scan | 66 | 3 | 13 | 0 | 4 | 14, slower workers |
| Compare | 6 | 4 | 6 | 0.9 | 4 | **79**, the client |
| Merge | 22 | 17 | 20 | 0.1 | 7 | 34, not isolated |
| Sanitize | 64 | 7 | 16 | 0 | 9 | 4, slower workers |
| Index | 65 | 3 | 8 | 0.1 | 4 | 21, slower workers |
| Cold, 0 to 65 s, trusted | 71 (JIT 10) | 5 | 7 | 0.2 | 4 | 13, mostly the first plans |
| The same, untrusted | 63 (JIT 8) | 3 | 4 | 0 | 2 | 28, the first plans |
| Cold, 65 to 97 s, trusted | 35 (JIT 7) | **26** | 14 | 0.2 | 7 | 17: shuffle 12, traces 3, a task 2 |
| The same, untrusted | 13 | 8 | 11 | 0 | 6 | 62, the trusted pool |
| Warm, 0 to 72 s, trusted | 69 (JIT 3) | 11 | 9 | 0.2 | 4 | 7, mostly the shuffle |

The network threads include those that sort a store for its reader. Both old limits are gone: the merge takes 16 s instead of 308, and replays' fetches hold task slots for 159 to 233 s instead of 2,361.

## What stands in the way

The first four items are from 7 + 90. Sample shares are of three trusted workers in the cold night of 74c33361, or of two in the ingest of 9ff15d46, and include callees.

1. **The trusted cores still bound the night**: they are 96% busy. The untrusted pool's work halved, but it now idles for 59% of the night, and `batch status` forecasts no gain beyond 41 workers.
   The target needs a third less work inside, and no single cost is that large except the mappers on deferred rows:

   | Work | Share |
   |---|---|
   | `OriginalRun.mapRow` | 36% of the samples. `countSyllables` takes 10%, a quarter of it in the `ThreadLocal` lookup of `RoundCache.findLastTable`. |
   | Adding results to the stores | 15% of the samples |
   | Comparing each job's first block with its unmodified classes | 11% of the samples. Two of its tasks took 8 and 6 s on one slow worker. Each cold night of 9ff15d46 had a task of 15 to 16 s. |
   | Reducing; sorting for a reader | 8% and 7% of the samples |
   | Compilation; network threads; kernel and tunnels; steal | 12%, 9%, 10% and 5% of the cores' time |

2. **Ingest is bound by the trusted cores.** Its threads use 141 s of each core, against 197 s on bbf7751b. Network threads, the kernel, the tunnels and steal take another 81 s, against 96.
   Sanitizing is 63% labeling and 23% encoding. The scan ends at 48 s, against 56, and is 76% `ValueCollector.collectValues`.
3. **`release --wait` met its target with a partial index**, as bbf7751b had. Each index stopped at its share of the disk, 3.0 to 3.5 GB. A complete index was not measured.
4. **The warm-up takes 12 to 16 CPU-seconds of a trusted worker, and does not stop at once.** On 9ff15d46, it used 4.6 s of each worker during an ingest, and up to 2.7 s during the first cold night. The later nights waited for it.
5. **On 70 workers, the first plans after a restart wait for the dictionary.** `WorkerDictionary.loadSnapshot` ran on 66 workers, for a median of 10 s, although they had idled for a minute.
   The first task went outside at 16.5 s, against 2.1 s in the first night. That is about the whole difference between those two nights.
6. **On 70 workers, the shuffle still moves 18 to 25 times the output.** Trusted workers received 26, 26 and 37 GB in the three nights, against 32 to 35 GB before, and 1.7 GB on 7 + 90.
   Reduce fetches held slots for 974 to 1,698 s, for about 780 s of reducing. The last 21 to 33 s of a night follow the maps.
7. **A merge still recomputes partials without a fault.** In the first night on 70 workers, one attempt failed, and one job recomputed 579 partials of 19 untrusted workers. The cause was not isolated.

## Not measured

900 untrusted workers; `release --wait` on 70 workers over a limited link; the clinic night; trusted-only nights; reuse; faults; leaks; and each change's own gain.
74c33361 has one run of each step. The runs used 361 core-hours.
