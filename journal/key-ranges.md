# One partition on several workers

## Problem

A reduce task ran on one core. A job with one reducer and millions of keys therefore ended with one worker merging,
reducing and formatting all of its output, however large the trusted pool. [The trusted merge](trusted-merge.md) had left
this out, because the benchmark's jobs with many keys ask for several reducers.

## Options

Only the chosen options were built, so the others have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who samples | The partition's own task. A small partition costs it one more round of calls, and it then reduces as before. | A sampling task for each job would wait in a worker's queue, for every small job too. |
| Finding a key in a run | Binary search over frames, whose offsets are read on first use | An index that is built while runs are written costs the jobs that never split. |
| What is sampled | The record at an evenly spaced byte | The first key of a frame is the least key of every run that has one frame. |
| Consistent comparators | Checked at run time. Each store also sends the least key after the range, and the task takes the step that a merge of the whole partition would take next. | Bytecode analysis cannot prove that a comparator is transitive. |
| A failing range | The job reduces unsplit, and that decides. | Failing at once reports whichever range is fastest, and a range that ends within a group may throw where the reference does not. |
| A lost store | The unfinished partitions are sampled again. | Finished ranges could stay only if the comparators cut other runs at the same keys, which is unproven. |
| Setup and cleanup that emit or count | Not split | Running them once needs a proof that they read nothing of the groups. |

The reducer's proof is the mapper's, with a group as the record. It needed two additions, because Hadoop reuses one key
and one value object for all groups: `readFields` must replace everything that it may write, and the reducer must not
change either object.

A wrong guess: the first version gave the analysis the key and the value as objects of the setup phase. It then took
`if (top == null) top = key.toString()` for a lazy initialization that sees nothing of its group, and would have split
that reducer. A review found it; `ReducerIndependenceTest` now has such cases.

With the thresholds removed in a temporary build, 51 of the 60 jobs of report set E were split, 8 were not allowed to be,
and every file equaled the reference's.

## Measurement

12 million ingested rows, one reducer, three trusted workers with one thread and 2 GiB each, and no untrusted pool. The
whole cluster ran on 3 cores of a shared machine at a load average of 40 to 57. "One task" is the same build with
`cordon.reduce.min-range-bytes=1p`, so it includes the sampling. The two alternated seven times after one warm-up each.
Seconds are the job's, from submission to commit, with its map stage.

| Job | Form | Seconds | Median | Task CPU seconds |
|---|---|---|---|---|
| Sum by account: 6.2 million keys, 83 MB of output | One task | 7.6, 4.9, 4.7, 6.6, 6.1, 5.0, 5.5 | 5.5 | 6.5 to 7.8 |
| | Three ranges | 4.6, 4.5, 3.9, 7.1, 4.1, 4.0, 4.0 | 4.1 | 6.6 to 8.2 |
| Ordered values by account and day: 9.4 million keys, 160 MB | One task | 11.4, 10.0, 9.8, 11.8, 10.7, 11.1, 9.9 | 10.7 | 12.6 to 16.2 |
| | Three ranges | 7.7, 10.1, 7.4, 7.1, 9.1, 6.5, 6.3 | 7.4 | 12.6 to 17.2 |

The split was slower in two of the 14 pairs. One pair of each job was compared, and had equal files. With a grouping
comparator, a killed worker, a worker paused for 8 s and a killed coordinator leader, each after the map stage and once,
gave the file of the unsplit run.

Not measured: more than three workers, the gain of starting the largest task first, and what the extra round of calls
costs a small job.

## Limits

- Sizes are known only once partition 0 has answered, so a job's first tasks still start in partition order.
- One group is never split, so a hot key still ends on one core.
- A partition that starts while the pool is busy with many jobs is not split later.
