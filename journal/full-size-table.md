# Where the time goes on 70 + 422 machines

A model ran and analyzed this, at 3d4a18c6. Every figure is one run, and is measured unless marked.

## Question

Written before any machine was started. At 7 + 90 the trusted cores bound the night, labeling bounds ingest, and the index bounds `release --wait`.
Do the same limits hold at 70 + 900, where each trusted worker has 69 peers, the dictionary is ten times as large, and one leader schedules ten times the tasks?
How far is each step from a plain loop over the same bytes? One machine cannot answer that. A rehearsal on a dozen machines tests the scripts first.

## Answer

**This is not the full size.** No more than 500 machines were available, so the pools had **70 trusted and 422 untrusted** workers, not 900.
**The 28 million rows are 320 GB, not 40 TB**: a 125th of the target's data.

| Step | Took | Limit | Ratio | At 7 + 90, a tenth of the rows (bbf7751b) | What is new at this size |
|---|---|---|---|---|---|
| Ingest | 967 s | 81 s | 12 | 406 s | One worker merges the dictionary for 308 s, and one slow machine adds 192 s. |
| `release --wait` | 661 s | 428 s | 1.5 | 551 s | Nothing: the index ends 227 s after the upload. |
| Cold night | 153 s | 5.5 s | 28 | 118 s | The last 56 to 60 s are replays and reduces, in which every task calls every worker. |
| Warm night | 140 s | 5.5 s | 25 | 78 s | The same |

All four nights were exact: 7,723 of 7,723 files equal the reference's digests. No job failed, and the leader logged no negative CPU time. Leaks were not checked, and no fault was injected.

| Night, `auto` without reuse | Trusted workers | Makespan | Task CPU, trusted and untrusted | Rows mapped inside | Speculative attempts |
|---|---|---|---|---|---|
| 1, "cold" | 70 | 153.5 s | 5,959 s, 30,409 s | 12% | 101 |
| 2 | One machine was lost unplanned after about a minute | 145.5 s | 5,941 s, 29,821 s | 21% | 301 |
| 3 | 69; repairs may still have run | 157.8 s | 6,013 s, 28,892 s | 19% | 1,154 |
| 4, "warm" | 69, with no block under-replicated | 139.9 s | 5,895 s, 28,727 s | 20% | 3,549 |

The small untrusted pool lengthens the map phase: both pools were fully busy, and at 7 + 90 only 5% of the rows were mapped inside. `batch status` forecasts 117 s for 527 or more
untrusted workers; that was not measured. Ingest, the index, the replays and the reduces run on the trusted pool, which had its full size.

## Setup

Workers had one core and 4 GiB, the 3 coordinators and 4 gateways 4 cores, and the client 8. The untrusted workers formed 15 groups. The round trip was 20 ms.
Each gateway could send 500 Mbit/s, so 2 Gbit/s in all. Inward only each sender was limited, and the busiest 5 s carried under 0.2 Gbit/s.
The steps were those of `run-on-machines`, with `cordon batch` for the nights. The input has 1,190 files and 14,151 blocks, and 107 GB are sanitized.

Traffic goes through tunnels that use the machine's core, which inflates the time outside the JVM. After ingest the network had over 256 machines, and could then delay the first packet to an idle peer by seconds.
Counters are from `/proc`, once a second on every machine. Call times are from JFR method tracing on every worker. The lost machine's records after ingest are missing.

## The limit

Plain Java loops ran on all 70 trusted machines, over 32 MiB of their own CSV input, best of four.

| Loop on one core | Mean | Slowest and fastest machine |
|---|---|---|
| Find field ends | 1,607 MB/s | 893, 2,069 |
| Hash each word, and probe an 8 MB bit set | 348 MB/s | 140, 509 |
| SHA-256 | 1,336 MB/s | 737, 1,575 |
| zstd level 1, ratio 3.0: compress; decompress | 226; 1,092 MB/s | 112, 294; 538, 1,445 |
| Sum by key, 400,000 keys | 118 million rows/s | 29, 282 |
| One `java.util.regex` search (8 MiB); `StringTokenizer` (8 MiB) | 112; 210 MB/s | 59, 151; 95, 292 |
| TCP without TLS, sending and receiving at once (Python, 5 s) | 107 MB/s | 34, 194 |
| Direct disk write; read (`dd`, 400 MiB) | 2,371; 3,454 MB/s | 613, 4,502; 1,177, 5,456 |

The limits are calculated from those means.

| Step | Work that must be done | Limit |
|---|---|---|
| Ingest | 4,568 MB for each core. Scan: read, split and hash, 8 s. Compare: read and split, 4 s. Merge: 32 MB each, 1 s (estimate). Sanitize: read and split 4 s, probe words 13 s, compress 20 s, send two replicas 29 s, write 2 s. | 81 s |
| Release | 107 GB over the link. Decompressing and probing each word once takes 17 s meanwhile. | 428 s |
| Night, inside | 2.24 million withheld notes, 22 GB: read, decompress and probe once, 87 core-seconds. 222 million deferred rows of all jobs summed, 2. Receive 1.4 GB, shuffle as much, and send the 1.5 GB of output twice, 53. | 2.0 s |
| Night, outside | The other 297 GB decompressed and probed once, and 5 billion rows of all jobs summed: 1,170 core-seconds | 2.8 s |
| Night, link | The 1.37 GB of results that this code returns | **5.5 s** |

The night's limit assumes that the 65 jobs that read the note share one pass over it, which unmodified mappers do not allow in general. With one regex or tokenizer loop for each job,
the withheld notes alone would take **143 s** inside, and the others 273 s outside. So sharing has already put the engine below separate plain loops, and any large gain in the map phase needs more sharing.
This code's own busy time, spread evenly over the trusted cores, is 133 s cold and 121 s warm.

## Phases

Times are seconds from the step's start, or from the first submission; the client needs 3 s before that. Half, 90% and last are the ends of each machine's last call, and in a night's own row of its jobs.

| Phase | From | Limit | Half | 90% | Last | Tail | One request: median, p99 | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Ingest: scan | 4 | 8 | 50 | 57 | 69 | 12 | File: 4.9, 11 s | A slower machine, with the same 17 files |
| Ingest: compare | 70 | 4 | 92 | 96 | 105 | 9 | File: 2.1, 8.9 s | The same |
| Ingest: the client alone | 105 | | | | 143 | | | It used 1 to 5 cores; not profiled |
| Ingest: dictionary merge | 143 | 1 | | | 451 | 308 | One call | More work: one worker does it all (find 1) |
| Ingest: sanitize | 451 | 68 | 737 | 773 | 964 | **192** | File: 32, 65 s | A slower machine, whose files cannot move (find 3) |
| **Ingest** | | **81** | | | **967** | | 4.7 MB/s for each core | |
| Release: upload | 0 | 428 | 431 | 433 | 434 | 1 | Not timed | Waiting for the link |
| Release: index | 3 | 17 | 602 | 620 | 661 | 41 | 8 blocks: 18, 105 s | The same slow machine, 98% busy (find 4) |
| **`release --wait`** | | **428** | | | **661** | | | |
| Cold: plan, on 27 workers | 0 | | 5.9 | 7.7 | 8.0 | 0.3 | Job: 0.08, 4.8 s | Up to 16 plans on one worker, and none on 42 |
| Cold: map outside | 3 | 2.8 | 95 | 98 | 101 | 4 | Task: 0.71, 4.6 s | More work: a late task of 2 to 4 s |
| Cold: complete and map inside | 2 | 1.3 | 140 | 143 | 148 | 5 | Task: 0.006, 0.97 s | Waiting behind replays and reduces; the median worker had done 90% by 89 s |
| Cold: replay | 94 | | 133 | 134 | 144 | 10 | Fetch: 0.33, 1.5 s. Run: 0.011, 0.10 s | Waiting for others' answers (find 2) |
| Cold: reduce | 84 | 0.6 | 149 | 151 | 153 | 2 | Fetch: 0.91, 7.7 s. Run: 0.69, 6.7 s. Write: 0.26, 5.4 s | More work: per-patient and per-account tasks that start last |
| **Cold night** | | **5.5** | 137 | 148 | **153** | 5 | | The same |
| Warm: plan, on 32 workers | 0 | | 0.5 | 1.2 | 1.7 | 0.5 | Job: 0.06, 0.56 s | |
| Warm: map outside | 1 | 2.8 | 94 | 97 | 98 | 1 | Task: 0.24, 4.9 s | Late tasks |
| Warm: complete and map inside | 0 | 1.3 | 126 | 129 | 134 | 5 | Task: 0.004, 0.96 s | As when cold; 90% by 83 s |
| Warm: replay | 83 | | 106 | 106 | 113 | 7 | Fetch: 0.29, 0.77 s. Run: 0.007, 0.06 s | As when cold |
| Warm: reduce | 77 | 0.6 | 133 | 136 | 140 | 4 | Fetch: 0.92, 7.3 s. Run: 0.36, 6.0 s. Write: 0.24, 4.3 s | Two tasks of 6 and 3 s on one worker |
| **Warm night** | | **5.5** | 119 | 132 | **140** | 8 | `cluster status`, all nights: 1.6 s, at most 4.1 | The same |

Percent of the machines' time, up to the 90% point. Idle time after the maps is divided by the calls that were open on the worker.

| Phase | Computing | Sending: network threads | Outside the JVM: kernel, tunnels | Waiting for disk | Steal | Idle, waiting for |
|---|---|---|---|---|---|---|
| Scan | 67 | 2 | 11 | 0 | 2 | 18, slower workers |
| Compare | 46 | 2 | 22 | 0 | 2 | 28, slower workers |
| The client alone | 2 | 2 | 3 | 0.3 | 0 | **92**, the client |
| Dictionary merge | 2 | 1 | 4 | 0.1 | 0 | **93**, one worker |
| Sanitize | 65 | 6 | 12 | 0 | 6 | 12, slower workers |
| Index | 47 | 2 | 5 | 0.1 | 1 | **45**, a call |
| Upload, untrusted pool | 2 | 2 | 4 | 0.1 | 0 | 91, the link |
| Cold, 0 to 93 s, trusted | 89 (JIT 8) | 1 | 4 | 0.2 | 2 | 4, mostly the first tasks |
| The same, untrusted | 85 (JIT 7) | 2 | 5 | 0.1 | 3 | 6, mostly the first tasks |
| Cold, 93 to 148 s, trusted | 42 | 10 | 17 | 0.1 | 7 | **24**: traces 14, shuffle 5, output replicas 3, a task 2 |
| The same, untrusted | 11 | 4 | 10 | 0 | 2 | 74, the trusted pool |
| Warm, 0 to 84 s, trusted | 90 (JIT 1) | 2 | 5 | 0.1 | 3 | 1, a task |
| The same, untrusted | 79 | 2 | 10 | 0 | 7 | 2, a task |
| Warm, 84 to 132 s, trusted | 42 | 10 | 18 | 0.1 | 7 | **24**: traces 16, shuffle 4, output replicas 2, a task 2 |
| The same, untrusted | 14 | 4 | 12 | 0.1 | 2 | 69, the trusted pool |

## Profiles

JFR stack samples, of six trusted workers together unless stated. Shares include callees.

| Where | Samples | Result |
|---|---|---|
| Scan | 10,559 | 80% `ValueCollector.collectValues`, 30% `NormalizedText.decodeEscapes`, 10% SHA-256 |
| Sanitize | 60,571 | 74% `Labeler.labelRecords` (`ValueMatcher.findEmbeddedIdentifier` 18%, `NormalizedText.hashRange` 12%), 18% encoding |
| Index | 84,631 | 97% `TokenIndex.findMatchingColumns`, over half of it in `PostingsRecorder` |
| Warm night, 5 to 80 s | 20,050 | 80% `OriginalRun.mapRow`, the mappers on deferred rows and whole blocks: the jobs' `countSyllables` 17%, `Lexicon.score` 12% and `tokenize` 11%, `FilteredMatcher.find` 11%, `RoundCache.findTable` 9%. 10% `SlicePass.addToStore`, 4% zstd. |
| Warm night, replays | 1,164 | 52% network and RPC threads, and 11% the replays themselves |
| Warm night, from 106 s | 5,402 | 41% reducing, 28% `Store.writePartition` (combining and sorting for a reader), 20% late completions, 6% network threads |
| One untrusted worker, warm | 4,142 | 88% mappers; `Placeholders.findSlot` 9%, `FilteredHashSet.contains` 8% |
| Leader, cold night | 2,674 | It used 0.8 cores and at most 324 MB. 58% is the scheduler's thread, and 17% `JobMerging.isComplete`. |
| One gateway, cold night | 201 | It used 0.15 cores, with no hot spot. |

In the warm night, 18 jobs used 47% of the trusted task CPU time: `readability_histogram` (3 jobs, 813 s), `patient_risk` (5, 718 s), `outlook_streak` (3, 415 s), `negated_findings` (4, 412 s)
and `richest_vocabulary` (3, 400 s). The leader, the gateways and the link were far from their limits in the nights.

## Finds

No find lost data or changed an answer. This run fixed none of them.

1. **The dictionary merge runs on one worker, and thrashes.** `Ingester.publishSegments` waits for `DictionaryMerger.mergeFiles`, which spools all segments: 2.27 GB, with 1.7 GB of page cache.
   `SegmentSpool.readNextRange` touches every segment through a memory map for each of about 270 ranges, and the hosts read ahead 8 MiB. The worker read **294 GB** from its disk, with 78,000 major faults,
   while 69 idled. Ranges and spool both grow with the data, so the reads grow with its square. At about 1.4 times these rows the call would pass the 10 minutes of `IngestWorkers.CALL_TIMEOUT`,
   and start again on another worker (estimate). The client printed nothing meanwhile. This may be the unexplained slow ingest of [the earlier run](full-size-run.md).
2. **Each replay task fetches from every store.** Six jobs replay 1,190 splits each, and `ReduceDispatcher` gives each task all filled stores: about 490,000 calls (calculated).
   In the warm night the fetches held task slots for **2,361 s, for 77 s of replaying**; at 7 + 90 they took 21 s. That is 17 s of both slots of every worker, and 30 s in night 3.
   Meanwhile the trusted cores were 40% idle, and no completion ran from 90 to 105 s although up to 16,700 results waited, so those jobs reduced late. Calls grow with splits times workers.
3. **One slow machine holds up a sharded ingest.** Its plain loop ran at 145 MB/s, against a median of 370, and it had the same 17 files. It finished 108 s after the next slowest, and 228 s after the median.
   Only a file larger than 1.5 shares is labeled by other workers.
4. **The index bounds `release --wait`, and most of it is discarded.** Exactly as many calls were open as there are workers, but workers were 45% idle: the slow machine averaged 3.7 of them.
   Every index reached its share of the disk, 4.9 GB on one worker. **12,600 of 21,100 CPU-seconds** came after a worker's first refusal. There were 4,452 full collections.
5. **The shuffle moves 22 times the output.** Trusted workers received 32 to 35 GB and wrote 28 to 33 GB in a night, against 2.1 GB received at 7 + 90. Reduce fetches took 1,180 s, reducing 759 s, and writing 437 s.
   A store combines and sorts for its first reader under a write lock, for which other fetches waited 300 s on six workers. Of 182 jobs, 117 ran one reduce task.
6. **Three group leaders ended their epochs during the upload, without a fault.** Their machines were idle, and each group was attached again within 1.5 s. The log gives no reason.
   The rate limit dropped about a quarter of the gateways' bytes, so the 8 s of `GroupLeader.GATEWAY_TIMEOUT` is the suspect; it was not isolated.
7. **A merge recomputed 399 partials of 15 live workers** in the cold night, without a fault. The cause was not isolated.
8. **`cluster status` twice showed a busy trusted worker as `DOWN`**, for one poll. Each had no idle time, and was in a reduce fetch of 15 s.
9. **The leader's log has no line for the lost trusted worker**, its 250 failed attempts or the repair.
10. **Fragments remain.** 55 to 58% of the trusted block tasks took under 10 ms, and 35 to 46% of the untrusted ones under 50 ms. Speculative attempts rose with each night, for an unknown reason.
11. **Untrusted workers exchanged 118 to 127 GB in a night**, more than the sanitized data, and wrote it to disk.

## What to change first

All gains are estimates from the tables above.

| Change | Gain |
|---|---|
| Fetch traces only from the stores that hold a split's slices, or many splits in one call | 17 to 30 s of each night |
| Fewer shuffled bytes, and stores that combine before their first reader asks | Up to 25 s of each night |
| Less mapper work for each row that is mapped inside | Half of it is about 30 s of the trusted cores |
| Read the spool through a buffer for each segment; then merge hash ranges on all workers | 270 s of ingest, and its failure at larger sizes; then 30 s |
| Let idle workers label a slow worker's files | 200 s of ingest |
| One index queue for each worker, and no postings that are dropped | 227 s of `release --wait` |

## Cost of the run

It used 380 core-hours and one hour. Ingest ran before the untrusted machines were started, which kept its stall cheap. Starting 300 machines took 4 minutes.
Fetching and comparing a night's output took 20 s. Not measured: 900 untrusted workers, a trusted-only night, reuse, and injected faults.
