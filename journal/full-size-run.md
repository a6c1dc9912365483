# The wide night on 7 + 90 and 70 + 900 machines

## Problem

The night had run on at most 45 machines and 60,000 rows, where nothing was bound by a resource. The goal was an exact
night of three minutes or more on 70 + 900 machines, at 80% of the per-core throughput of 7 + 90, once clean and once with
failures. It took three attempts.

Workers had one core and 4 GiB. Their traffic went through tunnels that use that core, and processors differed by up to a
factor of 2. Every figure is one run.

## A reference for 320 GB

One machine needs days for it. Regenerating all data for each job would have added 60% to the work, so the
[reference](../docs/reference.md#on-many-machines) now saves its map outputs, and other machines reduce them. With
`bench generate --shard-index`, 28 million rows took 23 minutes on 680 cores. `bench night --resident` checks against the digests.

## 7 + 90 machines, 2.1 million rows, 200 Mbit/s, 20 ms

All 1,123 files equaled the reference in each run.

| Code | Makespan | Task CPU, trusted | Task CPU, untrusted |
|---|---|---|---|
| 447fd14 | 287.8 s | 857 s | 9,133 s |
| b051ed7 (first shared text) and range reads, just restarted | 177.0 s | 634 s | 5,932 s |
| 46bf8f3 | 135.8 s | 525 s | 4,414 s |
| The same, warm; 10 untrusted workers, a trusted worker and the coordinator leader killed | 123.8 s | 424 s | 3,680 s |

The trusted machines were the limit: fully busy, with about 60% of their time in tasks. The untrusted pool was idle for the
last 40% of the night.

| Finding | Change | Own gain |
|---|---|---|
| Five jobs that map by split copied every remote block whole. With two or three trusted workers no block is remote, so no earlier run showed it. | Frames are fetched as they are decoded, and the next blocks prefetch the same columns. | About 20 s for each job before, 2 to 3 s after |
| Each job's definition repeated its split list to each worker: 1.9 GB at full size. | Consecutive definitions share it. | Calculated, not timed |
| Listings and plan tasks repeated a 9 KB table for each file: 4 GB at full size, and a fifth of the leader's samples on 1,200 small files. | Tables are interned, and sent once in a sequence. | Calculated, not timed |
| Jobs that cannot leave ran last, with a default cost until then. At halfway the projected finish was 27% late. | Their first slices run at the start. | Not measured |

Placing a split's blocks on the same replicas would also help jobs that read whole lines. It was not built, since it limits
the parallelism of a small ingest.

Sizing untrusted tasks by the night's remaining time, not by that pool's, would avoid 1,400 tiny tasks at the end. In the
simulation it raised the cost of a coordinator failover to 12.6 s, over the limit of 10, so it was dropped.

## 70 + 900 machines, 28 million rows, 46bf8f3

There were also 3 coordinators, 4 gateways and a client.

| Step | Result |
|---|---|
| Ingest from 14 clients | 320 GB in 764 s: 6 MB/s for each trusted machine. About 115 s were each worker's load of the whole dictionary. |
| Joining | All 900 workers were live in 15 groups at the first check, half a minute after their start. |
| Upload | 257 MB/s at a 2 ms round trip, and 85 MB/s at 20 ms. The cause of the drop is unknown; the link emulator does not show it. |
| Submission | All 180 jobs were planned 10 s after the first. |
| Mapping outside | 1,800 tasks were outstanding for 30 s, until the uploaded quarter of the blocks was used up. |
| Control traffic | 1.2 MB in the four minutes of the pool's life |
| Failures | All 900 workers were destroyed 85 s into the night, and the coordinator leader was killed at 140 s. |
| Makespan | 608 s, with 28% of the rows mapped outside |
| Output | 7,720 of 7,723 files equal the reference. The other three had no digest: a reference machine's disk filled, and its list was cut short. |

The machines' time was limited, and too much of it went before the night: 29% to the reference, and 35% to starting
the 900 machines, which took 15.5 minutes where 10 were planned. With the upload at 85 MB/s the rest could not cover both
it and a night, so the night began with 22% of the blocks outside. The link had no rate limit, and never exceeded 2.1 Gbit/s.

## Advice after the first attempt

Find the upload's limit first, on one gateway and four groups with real delay. Upload before adding delay. Start all machines
in one step, and use 20 million rows. The 28 million rows' digests were not kept.

## Second attempt, at e04a762

70 + 900 took 110.8 s, and 7 + 90 took 106.9 s and then 86.3 s. **The full-size outputs were not compared.**

The digests were computed first, on 45 machines of 8 cores in 35 minutes, and are kept. At 140,000 rows, the sharded
computation equals one machine's. The script was rehearsed at 7 + 90. There, `release` of a directory sanitized all 32 GB again,
because one small table in it was outdated; it now sanitizes only the outdated files. Both runs released the two tables apart
instead of using the script's `upload`. The upload was bound by the two single-core group leaders.

| Step at 70 + 900 | Planned | Took |
|---|---|---|
| Starting 900 machines | 10 min | 17 min |
| Copying 330 MB to each, and starting its worker | 3 min | 6.5 min |
| Ingest of 320 GB, meanwhile | 6 min | 14 min, against 6 for a tenth of it at 7 + 90. The cause was not found. |
| Upload of 110 GB | 8 min | 3 min |
| Fetching and comparing 7,723 output files | 1 min | Over 3 min, unfinished |

The second night started while the first one's comparison ran, and the machines' time ended during both comparisons. That order
was a mistake: one checked night was worth more than two unchecked ones. A trusted machine was lost unplanned in the second night.
The link's limit was set for each sender, since the network could not limit a site of 900 machines as a whole.

Next time, hash the outputs on the workers or fetch them in parallel, and give the untrusted pool back before the comparison. Give
each host only its own credentials: every node's directory lists all members, so all of them together are 178 MB.

## Third attempt, at 4f787205

[The performance page](../docs/performance.md) has the figures. All three nights were exact. The script ran unchanged at 7 + 90 first.

Fetching the output with 16 threads made each comparison take 43 to 65 s. Carrying only the untrusted archive and compressed
credentials cut the copy to 900 machines from 6.5 to 3 minutes. The whole run cost about 720 core-hours, half of them for starting the 900.

The first night took 150 s, against 111 s in the second attempt. The cause of that
difference was not isolated: the tasks used 16% more trusted and 23% more untrusted CPU time, and the link was limited by site instead
of by sender. The leader's log shows where the time went. In the last 70 s, 1,800 outstanding untrusted tasks held 7 CPU-seconds of work
in all, up to 19,800 results waited, completions took 3 to 7 times their modeled cost, and 8,986 attempts were speculative.
[Task fragments](task-fragments.md) has the change that followed. The night with failures took 55% longer than the one before it; two of its
machines were lost unplanned.

A later run on 70 + 422 machines has [the table of where the time goes](full-size-table.md).
