# The baseline

The tag `baseline` is commit 0b646df13b7e05b8a760a17d1497dd0256407a72, the first on which `bench night` ran all 180 jobs
across both pools with every output checked. The generator and the jobs are frozen there.

Wide night, 250,000 rows, 2 + 26 pinned cores, 58 Mbit/s, cold processes, idle 32-core AMD EPYC, alternating runs:

| Commit | Makespan | Task CPU, trusted | Task CPU, untrusted | Link to trusted |
|---|---|---|---|---|
| `baseline` | 101.2, 84.4, 90.7 s | 120, 102, 112 s | 1,574, 1,270, 1,375 s | 46.9 MB |
| 5836ef7 | 69.9, 71.3, 75.8 s | 104, 104, 109 s | 1,252, 1,329, 1,345 s | 47.5 MB |

Most of the gain is [less compilation](worker-compilation.md). The slowest run of each commit waited most for the host's
processors.

A later comparison ingested once for each commit and restarted every process before each night. All outputs were exact.

| Commit | Makespan | Task CPU, trusted | Task CPU, untrusted | All trusted processes |
|---|---|---|---|---|
| `baseline` | 87.5, 87.8, 88.3 s | 110, 109, 113 s | 1,376, 1,341, 1,370 s | 220, 220, 220 s |
| fd651db | 47.2, 47.6, 47.4 s | 61, 64, 65 s | 664, 688, 683 s | 120, 120, 118 s |

The night is 1.85 times as fast as at `baseline`. Its speedup over trusted-only fell all the same, because
[shared text work](shared-text.md) helps the trusted-only night more than the hybrid one, whose fixed costs remain.

## Earlier figures

Before text work was shared, single runs on a busy machine gave:

| Night | Trusted-only | Hybrid |
|---|---|---|
| Wide, 250,000 rows | 585 s | 71.3 s (the median at 5836ef7): 8.2 times as fast, 1.6 times the roofline |
| Narrow, 10 million rows | 439 s | 211 s and 1,121 MB at 58 Mbit/s; 226 s and 88 MB at 3.6 Mbit/s |

The peers' figures of that time are withdrawn: Spark and Hadoop forked `chmod` for each file, which flattered Cordon.

At 46bf8f3, a wide tokenizer job that ran alone cost 338 CPU-seconds for a million rows against Spark's 257, and 324
against 222 in the second pass. b3bfbb9 addresses that case. Regular expressions cost 61 and 38 then, against 235 and 213;
the later figures in [performance](../docs/performance.md) are worse, and no alternating run has shown whether that is a
regression or the busy machine.

On 7 + 90 machines, the cold wide night of 2.1 million rows took 287.8 s at 447fd14, and 177.0 s at b051ed7 with range reads.

Two measurements were lost to timeouts of the measuring script: the loss of the whole pool at 2 + 26, and `--new-rows`,
whose reference needs over 8,700 CPU-seconds at 250,000 rows.

## Reference digests

When measuring `baseline`, take the reference's digests from a later commit. Its own reference lists input files in the
local file system's order, and so numbers the output files of the three jobs without a reducer differently when the
input has several full splits. `RowInputFormat` jobs also still ran inside there; the night has none.
