# Block boundaries and pages

## Boundaries

A reload with 1% of its rows changed in runs should send at most 5% of its sanitized bytes. A block ends at the row with
the largest hash in a window around the target size.

The first window was 3/4 to 5/4 of the target, for even blocks. On a live cluster, changing one run of 1,000 of 100,000
wide rows sent 56 MB of 393 MB (14%): two sequences of boundaries meet again only when their windows share a maximum,
and narrow windows often do not overlap. A simulation of 600 such edits gave the changed data, in target blocks:

| Rule | Mean | 90th percentile | 99th percentile |
|---|---|---|---|
| Window 0.75 to 1.25 | 2.90 | 6.8 | 16.1 |
| **Window 0.5 to 1.5** | 2.03 | 3.3 | 5.2 |
| Window 0.4 to 1.6 | 1.97 | 3.1 | 4.5 |
| Local maximum within half a target on each side | 1.82 | 2.7 | 3.5 |

The local maximum has no upper bound on a block's size, so the window of 0.5 to 1.5 came first. Measuring 2 GB on a
cluster then showed three causes of excess.

**Ties.** Where the public fields repeat, many rows have the largest hash, each block ended just after its minimum, and
the boundaries never realigned. Deleting one run of 1% from a table with 2 or 50 distinct public rows changed 9 to 95% of
it (five positions, comparing block names). A rolling hash of 32 rows alone gave 1.1 to 3.6%.

**Slow realignment.** One insertion of 870 rows changed 8 blocks, since each window depends on the previous boundary.
The excess of 3,000 simulated edits of 0.45 blocks, in mean blocks:

| Rule | Mean | 90th percentile | 99th percentile | Worst | Mean block over target |
|---|---|---|---|---|---|
| Window 0.5 to 1.5 | 1.58 | 2.7 | 4.5 | 11.3 | 1.02 |
| Window 0.33 to 1.67 | 1.42 | 2.3 | 3.6 | 5.2 | 1.07 |
| Local maximum, radius 0.6, at most 1.5 | 1.48 | 2.3 | 3.2 | 4.1 | 0.96 |
| Local maximum, radius 0.5, at most 1.75 | 1.34 | 2.1 | 3.0 | 4.0 | 0.96 |
| Local maximum, radius 0.6, at most 1.75 | 1.39 | 2.2 | 3.0 | 4.2 | 1.06 |
| Local maximum, radius 0.5, at most 2 | 1.32 | 2.1 | 3.0 | 3.9 | 1.00 |

The choice is **radius 0.55, at most 1.75**, which keeps the mean. A change of one row costs 1.1 blocks under every rule.
The effect of the larger maximum on a night was not measured.

**Partial reloads.** Ingesting only the changed files resent each of them whole (11 to 13% for one run). The likely cause:
public values that other files hold unlabeled entered the dictionary. Giving the whole directory removed the effect. The
rule for what is withheld was left as it is.

Link bytes over the first upload's, one reload each, with 1% of 175,000 wide rows changed:

| Runs | Window | Local maximum |
|---|---|---|
| One: update, insertion, deletion | 1.3, 2.1, 1.7% | 1.4, 1.0, 1.2% |
| Two | 12.5, 2.9% | 4.7, 3.5% |
| Five | | 6.7% |
| Ten | 16.1% | 13.6% |

So 5% is **missed for runs under about a third of a block**. Smaller blocks for all tables would multiply every night's
tasks, and a size chosen from the file's length would reveal withheld sizes, so `block_megabytes` leaves it to the owner.
Its cost to a night was not measured. Sending differences within a block was not built.

## Pages

Deferred rows are a sparse sample of a block, so long text has pages of about one field, at the price of a small zstd
window. CPU time for each row of the block, on a heavily loaded machine:

| Read | Wide | Narrow |
|---|---|---|
| Every note | 23 to 30 µs | 0.10 to 0.28 µs |
| A random 4% of the notes | 1.3 to 1.5 µs | 0.16 to 0.19 µs |
| Opening the original and decoding 3 columns, warm | 38 to 41 ns | 10 to 15 ns |
| File bytes over original block bytes | 2.7 | 4.3 |

Short fields share pages of 128 KiB, so a sparse read of them saves nothing.

## Blocks that withhold too much

A block above 96 MiB was halved, so its row count showed its withheld size within a factor of two, unless the policy
listed the long column. No public number predicts that size, so the limit had to stop moving boundaries.

| Option | Verdict |
|---|---|
| Refuse the ingest | Independent, but refuses valid files. |
| Blocks of 2,000 rows for every table | Multiplies a narrow table's tasks by 30, and only moves the limit. |
| Upload the whole sanitized block, but map its parts inside as tasks of their own | Nothing offloads, and the parts shift the slice indexes of later blocks, which the pool sees. |
| One blob of any size | Every reader, writer and replica transfer assumes a bounded blob. |
| **Parts behind one joined block, as one task** | The runtime sees one `OriginalView`. A job whose emissions exhaust the heap already restarts by split. |

The cutter now holds labels only, and a second stream reads each part behind it. That also replaced the copy that joined
batches. A joined block's speed was not measured.

The same review found that `max_result_bytes` was 16 KiB plus a rate times the block's original length, so two tasks gave
the ratio of two withheld sizes almost exactly. An earlier review had filed that number under the timing channel. It now
scales with sanitized bytes. What remains, the choice between that limit and 16 KiB, says whether the job is offloaded,
as the tasks themselves do.
