# The trusted merge and reduce

## Problem

The narrow night is bound by its two trusted cores. In a sampled profile of one trusted worker (3 million rows, mappers
outside), combining took 16% of the process, ordered values 5%, reduce tasks 9%, job code on deferred rows 15%, the
compilers 19%, the collector 6% and network threads 6%. No method had over 5%. The 20 per-account jobs cost 400 to 1,070 ns a
row: their tables shared one budget, so each was flushed before its keys repeated, and nearly every row was hashed,
sorted, spilled and merged.

All figures come from 4 cores of a shared machine at a load average of 15 to 65, where the same run varied by a factor
of two within an hour. Only alternating runs and shares of one profile are comparable.

## Changes to combining and sorting

55 cheap jobs of the night, trusted-only, 3 million rows, two workers with one thread and a 768 MiB heap (the memory per
row of 8 million rows in 2 GiB), cold. The two versions differ by commits `ec792ef` and `582ee1e` alone, and ran
alternately three times. Every output equaled the earlier version's. A row gives the range of each run's median job.

| Nanoseconds of task CPU time per row | Before | After | The change that applies |
|---|---|---|---|
| Sum by account | 523 to 540 | 396 to 411 | Pending adds |
| Maximum by account | 561 to 565 | 437 to 446 | Pending adds |
| Custom Writable by account | 1,023 to 1,098 | 692 to 735 | Pending adds |
| Secondary sort | 482 to 550 | 305 to 471 | One partitioner call for each key; short reads without a bulk copy |
| Latest by patient | 412 to 443 | 266 to 400 | Ranks packed once for each distinct value |
| Moving average | 115 to 119 | 98 to 110 | A block with few keys is sorted at once |
| Sum of doubles | 160 to 188 | 152 to 164 | The same; within the noise |
| Sum by patient | 131 to 133 | 133 to 143 | None; the seeded hash may cost this |
| All jobs: CPU seconds of both workers | 103 to 105 | 84 to 87 | |
| All jobs: seconds | 42.5 to 43.5 | 34.1 to 36.0 | |

**Pending adds.** Once its table is large and the budget is contended, a buffer logs its input, and the jobs take turns to
combine their logs in a reserve. Alone, with the mappers outside and no merge there, this took 15 per-account jobs from 88
to 69 CPU seconds (one run each). It decodes a partial twice, and moves work to the end of the map stage. The merge across
the untrusted pool saves far more where it applies, so this now serves jobs that are mapped inside.

**Decimal doubles** cross the link as integers: 3.49 bytes a row became 2.43 for the sum of copays. Bulk decoding of
partials was not measured alone.

## The fetch

A reduce task fetched one store after another. It now calls all at once, within a bound on their flow-control windows, and
a small partition is one message. A paused peer held every worker's task slots until the keepalive failed, although the
leader had voided those tasks after 5 seconds; the leader now cancels them. A timeout in the fetch was rejected, because
a store may rightly sort for longer than any short timeout.

One job with 600 reducers on three workers, one of which is stopped during the reduce stage, twice each:

| Seconds | No pause | Pause |
|---|---|---|
| Before | 6.2, 9.5 | 25.0, 25.0 |
| After | 5.9, 7.1 | 15.5, 16.0 |

The remaining 9 seconds are mostly the session timeout and the wait for the worker's return. A cut between two workers that
both still reach the leader waits for the keepalive, as before. The fetch was not timed with 70 stores.

## Bounded memory

A sum by a public key and a sum by patient, together, on two trusted workers with 2 GiB heaps. Every key's value was
compared with the generator's formula. Single runs.

| Keys, rows | Trusted-only: seconds, task CPU seconds | Automatic placement |
|---|---|---|
| 5 million, 6 million | 13.9, 9.5 | 11.5, 12.6 |
| 50 million, 60 million | 95.2, 105.9 | 72.2, 83.3 |

With 512 MiB heaps, the narrow night of 3 million rows gives the same files as with 2 GiB, and a wide night of only 8,000
rows equals the reference.

## Not built, and wrong guesses

- **A parallel final reduce.** All reduce tasks together are 6 to 7% of a trusted worker's profile, and the night's jobs
  with many keys already ask for several reducers. Key ranges would need a proof that the reducer keeps no state across keys,
  and boundaries that survive a lost store. It was [built later](key-ranges.md).
- **One key dictionary for a worker's jobs.** Hashing is 4 to 5% of the profile, and a dictionary helps only while a worker
  sees each key many times, which it does not with 50 million patients on 70 workers.
- **Touching a table sequentially before the lookups** took 25 ns a lookup against 14 for random loads that overlap, and
  sorting the lookups by slot gained nothing.
- **Word copies for all short keys** save 1 to 5 ns a copy. The copy routine's 4% of the profile is mostly cache misses.
- **Excluding libraries from the optimizing compiler.** Its 12% are spread over job and engine code; gRPC has 0.2%.
- **A tenuring threshold of 1** left the collector at 6%. Its share was 15% in one run and 2% with a pre-touched heap, so
  it is probably mostly the first touch of the virtual machine's pages.
