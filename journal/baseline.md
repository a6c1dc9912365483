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

The latest comparison used the same method, with 12 idle seconds after each restart. `baseline`'s `bench night` was
patched to skip the ingest and read the digests from a file. All outputs were exact.

| Commit | Makespan | Task CPU, trusted | Task CPU, untrusted | All trusted processes |
|---|---|---|---|---|
| `baseline` | 84.9, 94.9, 99.7 s | 107, 115, 123 s | 1,313, 1,475, 1,536 s | 214, 239, 249 s |
| a1cb82e | 36.4, 36.3, 40.9 s | 49, 48, 55 s | 469, 485, 538 s | 102, 101, 112 s |

The medians differ 2.6 times, and the pairs 2.3 to 2.6 times. Part of the gain is the idle workers' warm-up, which
`baseline` lacks. The narrow nights, the withheld notes, the gateway's kill and the loss of the pool were not measured
again, for lack of time.

## Earlier figures

| Superseded figure | Commit | Value |
|---|---|---|
| Wide, 250,000 rows, trusted-only | fd651db | 158 s, 335 CPU-s |
| Wide, 750,000 rows, trusted-only and hybrid | 5aab9b1 | 433 s and 906 CPU-s; 90.7 s and 219 trusted CPU-s; 4.8 times |
| Projection's error at halfway | 5aab9b1 | Wide +19 to +90%, withheld notes +35%, narrow +4%, tight link -24% |
| Kill of the leader | 5aab9b1 | 33.7 s instead of 28.1 s |
| Kill of 3 untrusted workers | 5aab9b1 | 24.7 s; the night without it was cold, and took 36.1 s |
| Spark / Cordon, whole night | 46bf8f3 | Wide 4.7 (774 / 164 CPU-s), narrow 1.99 (494 / 248) |
| Spark / Cordon, narrow, first pass | 46bf8f3 | Rollup 1.5, account 4.1, patient 3.6, unsplittable 3.8, regex 2.1, tokenizer 1.4 |
| Spark / Cordon, wide, first pass | 46bf8f3 | Rollup 0.95, patient 1.4, unsplittable 1.9; at 91c6f77, regex 3.6 and tokenizer 1.2 |
| Hadoop, wide text jobs | 46bf8f3 | Regex 230 and tokenizer 206 CPU-s for a million rows |

Before text work was shared, single runs on a busy machine gave:

| Night | Trusted-only | Hybrid |
|---|---|---|
| Wide, 250,000 rows | 585 s | 71.3 s (the median at 5836ef7): 8.2 times as fast, 1.6 times the roofline |
| Narrow, 10 million rows | 439 s | 211 s and 1,121 MB at 58 Mbit/s; 226 s and 88 MB at 3.6 Mbit/s |

The peers' figures of that time are withdrawn: Spark and Hadoop forked `chmod` for each file, which flattered Cordon.

At 46bf8f3, a wide tokenizer job that ran alone cost 338 CPU-seconds for a million rows against Spark's 257, and 324
against 222 in the second pass. b3bfbb9 addresses that case. Regular expressions cost 61 and 38 then, against 235 and 213;
at 91c6f77 they cost 69 and 52. The [current figures](../docs/performance.md) show no regression.

On 7 + 90 machines, the cold wide night of 2.1 million rows took 287.8 s at 447fd14, and 177.0 s at b051ed7 with range reads.

Two measurements were lost to timeouts of the measuring script: the loss of the whole pool at 2 + 26, and `--new-rows`,
whose reference needs over 8,700 CPU-seconds at 250,000 rows.

## Reference digests

When measuring `baseline`, take the reference's digests from a later commit. Its own reference lists input files in the
local file system's order, and so numbers the output files of the three jobs without a reducer differently when the
input has several full splits. `RowInputFormat` jobs also still ran inside there; the night has none.

## A single check of the last commit

At 5bf005a, one cluster on an idle machine ran the wide night of 250,000 rows in 38.3 s, and then trusted-only in 127.9 s: 3.3 times,
with 37% of the trusted CPU time. Both were exact.
