# The trusted CPU time that follows the map

## Problem

Both nights are bound by their two trusted cores. A profile of both trusted workers (async-profiler, the narrow night of
3 million rows, mappers outside, 1 GiB heaps) had 129 s of samples, of which these are the large items. The limits are estimates of a plain loop over columns.

| Stage | Seconds | Nanoseconds for each item | Limit |
|---|---|---|---|
| Job code and column loops on deferred rows; jobs that cannot leave; the sampled re-run | 35 | | |
| Compilers, collector, network threads, planning, unattributed | 49 | | |
| Reduce tasks | 11.1 | 45 a number in order, 150 with a custom key, about 400 a combined key | 5, 5, 100 |
| Combining, mostly by patient | 7.9 | 30 a row to hash its key; 230 for a latest value | 3, 40 |
| Resolving late emissions | 7.3 | 60 a row, which is more than mapping it inside | 3 |
| Decoding and sorting ordered values | 6.1 | 110 a row | 20 |
| Merged ranges, and turning tables into runs | 5.6 | about 600 a key | 100 |

A wide night of 40,000 rows ended with 9 s of reduce tasks, during which the trusted cores were about 70% busy.

## Result

The narrow night of 3 million rows on 2 + 26 pinned cores of an idle machine, 58 Mbit/s, `auto`, 1 GiB heaps, restarted
processes. `ae7eef4` alternated with itself less the six commits below. All 607 files equaled those of `4835afc`; the
reference was not run on this data.

| | Before | After |
|---|---|---|
| Makespan, seconds | 57.8, 59.0, 56.8 | 53.7, 54.9, 53.3 |
| Task threads of both trusted workers, CPU seconds | 67, 70, 67 | 60, 62, 60 |
| Cheap jobs by patient, trusted CPU seconds | 10.8, 15.5, 12.9 | 9.5, 9.0, 8.4 |
| Cheap unsplittable jobs | 9.3, 10.6, 9.8 | 7.1, 7.0, 6.5 |
| Cheap jobs by account | 9.1, 8.3, 8.4 | 9.4, 8.3, 8.4 |

That is 7%, far from the quarter that a speedup of 3.5 needs. The night of 10 million rows was not run.

The same two builds ran the 115 cheap jobs of a wide night of 120,000 rows alternately, with 2 + 3 workers on 5 cores of a
busy machine and every mapper outside. Their outputs were equal. The whole wide night was not timed for these changes alone.

| Seconds | Before | After |
|---|---|---|
| From the end of the 15th job to that of the last | 7.7, 8.3, 7.4 | 5.3, 6.1, 5.7 |
| Makespan, within the noise | 27.6, 22.3, 28.2 | 23.5, 24.7, 26.4 |

## Each change

Seconds of samples in one profile before and one after, of 55 cheap jobs on 3 million narrow rows, with 2 + 3 workers on
5 cores of a busy machine. Items that no change touched moved by up to 20%. Heaps were 640 MiB, the memory per row of 10
million rows in 2 GiB, except in the first row.

| Change | Commit | Item | Before | After |
|---|---|---|---|---|
| Repeated late programs run as loops, over symbols that a block's jobs share | `fe9e3a6` | Trusted task CPU time of all jobs | 47.1 | 38.7 |
| Fixed-width values of a run are packed in blocks | `d051130` | Writing runs; reducing sums of doubles and moving averages | 1.5; 1.4 | 1.0; under 0.8 |
| A repeated key is not deserialized again | `d051130` | Reducing the secondary sorts | 2.3 | 1.1 |
| A merged range becomes runs without a table | `b3482b6` | Adding ranges, and flushing tables for readers | about 2.5 | about 2.5 |
| One key dictionary for the jobs of a column | `d68b3b2` | Combining, with pending adds | 7.7 | 5.1 |
| A late value is concatenated once for each combination of its fields | `ae7eef4` | Not measured alone | | |
| Up to eight reduce tasks for each thread; text files without the committer | `d9ec084` | Seconds from the end of the 23rd job to that of the last, wide night of 40,000 rows | 9.0 | 6.2 |

**The dictionary** had been rejected twice, since each job's arrays would span all keys, and since hashing was 5% of the
profile. But an array of sums takes 8 bytes a key and a table about 55, so the patient jobs stopped overflowing the budget,
and their pending adds disappeared. That saved more than the hashing. Where the keys do not fit, as with 50 million patients,
it costs each job one early flush. Trusted-only it gained little (43.4 to 42.0 s of task time), because the tables by
account still overflow, and pending adds are replayed without the dictionary. A block's keys are hashed under one lock,
which was not measured with several task threads.

**The repeated key** is kept only if the reducer is proven not to change it, compares no strings with `==`, and the key has
only primitive, string or final standard Writable fields. Hadoop creates a new string with each value, so a mistaken
`key.date != previous` is always true there.

**More reduce tasks at once** also means more stores sorting at once, so a reader's large sort now takes a share of the reserve.

## What failed, and what remains

- **Runs without a table gained no CPU time** at this size. Encoding and partitioning a key cost far more than the hashing and
  sorting that were removed, and the reduce task merges more runs. It stays because such a job no longer needs a table of all
  its keys, which should matter from about a million keys on. That was not measured.
- **A key by account still costs about 1 µs,** spread over some 30 calls of which none has a tenth. Ordered key ranges
  would remove the merge and a third of the link bytes, but need boundaries from the receipts. Not built.
- **The threshold for holding partials counts bytes.** Three jobs that mostly sum zeros stay below it at 3 million rows, and
  each takes 1.4 s of trusted time, against 0.6 s for a merged job without text. Counting keys would be better.
- **The link bytes are unchanged.** Ordered values are over half of them, at 1.8 to 4.6 bytes a row. Offloading the 55
  cheap jobs saves only a fifth of their trusted task time (34 against 42 s).
- **The first guess was wrong** that resolving a late emission is cheaper than mapping its row. The interpreter took two to
  three times as long as the column loops.
