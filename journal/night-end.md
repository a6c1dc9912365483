# The end of the night on many trusted workers

A model did this, from the records of [the run on 70 + 422 machines](full-size-table.md). **None of it was timed on 70 machines.**
The local figures are from five cores of a machine at a load average near 90, where one run's CPU time varied by a fifth.

## Problem

The last 56 to 60 s of that night were replays and reduces, and the trusted cores were idle for a quarter of them.

| Seconds of the warm night | Cause |
|---|---|
| 84 to 105 | Each of 7,140 replays called all 70 stores, although a split has about 12 blocks. Meanwhile no result was completed. |
| 105 to 130 | About 45 jobs sorted, moved and merged one record for each of 28 million rows. Of the CPU samples of reduce tasks, 69% were the merge. |
| 130 to 140 | The leader knew no partition's size, so tasks of 6 s started last, and two could queue on one worker. |

**The 32 to 35 GB do not grow with the square of the pool.** The night with 2.1 GB had a tenth of the rows, so the growth for each row is
1.6 times. The 25 jobs by patient have 400,000 keys, and a store has 400,000 rows, so nothing combines there; with 40,000 patients a store combined ten rows into one.
The other large jobs are those by account, where their partials are not merged outside, and the secondary sorts. A record took 20 to 23 bytes, and there is at most one for each row.

## Changes

| Change | Measured by | Before | After |
|---|---|---|---|
| One task locates a job's traces, and a replay calls only the stores that hold its split | Three jobs of 300 splits on 12 + 2 workers: CPU seconds of the trusted workers in three successive runs, with all changes | 197, 78, 67 | 118, 52, 41 |
| | The same runs, seconds | 100, 47, 43 | 64, 34, 29 |
| Stores report their sizes. The largest partitions go first, the last large ones are split, and none queues behind another near the end. | `ReduceDispatchTest`, simulated seconds for three seeds; the work is 9.8 s | 17.1, 18.2, 16.2 | 10.3, 10.3, 10.2 |
| A loser tree merges short keys without branches | Nanoseconds for each record, 50 stores of 260,000 rows, by patient; by account; two runs each | 171, 262; 272, 210 | 144, 147; 133, 127 |
| A key omits the bytes that it shares with the one before, and a position takes one or two bytes less | Bytes for each record: by patient; by account; a serialized key; a UUID | 20.2; 22.9; 14.7; 28.4 | 14.2; 12.7; 9.2; 26.6 |
| Both | 14 jobs with many keys on 3 million rows and 12 workers, two runs: MB that the workers read from sockets and files; CPU seconds, with mapping | 1,631, 1,634; 271, 116 | 1,152, 910; 272, 110 |

The old and the new cluster ran once each, not alternately, since a round took five minutes. Their outputs were equal.
Sharing key bytes costs the writer 0 to 80 ns for each record, about 25 in the median. That pays where a byte costs 9 ns, as on those machines, and is about even on a fast network.

**The locating task** checks the coverage of all stores, as every replay did before. Each later replay checks that its stores supply the bytes which that task counted.
Computing the stores from the offsets of blocks and splits would save its round trip, but the worker could not have checked that answer, and combined splits and converted files have offsets of their own.

**Not measured alone:** small reduce tasks no longer take a worker's last slot, a task that answers with key ranges no longer waits for a thread, a job's last results precede
large reduce tasks, and the leader no longer walks a job's stores to ask whether it holds partials, which was 17% of its samples.

## What failed

- **Largest first alone** gave 11.7 to 13.4 simulated seconds. Each worker took two large tasks at once, before it was known who would finish first.
- **The loser tree for long keys and the jobs' own comparators** was no faster than the heap, and up to 60% slower, although it compares half as often. The heap remains for them.
- **Not counting any small reduce task against a worker's slots** made `PlacementTest.leaderFailoverKeepsFinishedWork` fail, so only the last slot is kept free. That test depends on chance:
  before these changes, a failover cost 4.5 to 14.3 s at seven moments, against its limit of 10 s. The estimate of the link's rate overshoots to four times what arrives, and 130 MB then queue.
  With a factor of two the cost was 3.4 to 7.2 s, but `MergePolicy` reads that estimate too, and nothing here could measure the effect.

## The other finds

- **399 partials were recomputed** in the cold night only. The first range of a large unit calls all 422 holders at once, over new TLS connections, while its 5 s timeout runs. Eight or more machines were 94% busy
  then, against a median of 41%. The timeout of a first answer now starts again when another holder first answers. That this was the cause is inferred, and not reproduced.
- **3,549 speculative attempts were about 20 tasks** of 33,000: a repeated task counts once for each of its jobs, and almost every job reported 19 to 24. The four nights repeated about 1, 2, 6 and 20.
- **`MergeTest.eachKeyCrossesOnce`** merged 10 partials under load, with four speculative attempts and no failure. A completion that takes 5 s is repeated as a whole block, which holds no partial.
  That is intended, so the test now subtracts those blocks, and requires a speculative attempt for each.

## What stands in the way

- **Sorting in the stores** takes 420 to 470 ns for each uncombined record, three times the merge. No line has over 5% of its profile: the log of pending adds, paging, the radix sort, the partitioner and the copy each miss the cache.
  Sorting once for all jobs with the same key column would remove most of it. Not built.
- **Sorting before the first reader asks** was not built: the readers that wait for the lock need that same sort, and the cores are busy either way.
- **Each reduce task still calls every store,** at about 1.4 ms for both sides: 45,000 calls, or 1 s of the 70 cores (calculated). Compressing the fetches with zstd would cost about what it saves (226 MB/s, against 107 MB/s of TCP).
- **Task fragments** are unchanged. The 33,000 trusted tasks under 10 ms are at most 5% of the trusted task time.
