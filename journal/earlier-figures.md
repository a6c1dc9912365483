# Figures that newer runs have replaced

These stood on the performance page. At 3217c86e, `release --wait` on the wide night also took 35 to 53 s, against 7 to 8 s on c18c3ae8.

## The clinic night

`--profile clinic --rows 600000 --vocabulary DIRECTORY`, with real names and all 180 jobs, in three alternating rounds on new clusters. Every output was exact.

| Commit | Placement | Makespan | Trusted CPU |
|---|---|---|---|
| c18c3ae8 | `auto` | 159 s (157 to 159) | 397 s (389 to 400) |
| 3217c86e | `auto` | 134 s (129 to 140) | 326 s (313 to 339) |
| | `trusted`, one run, after the 140 s night on its cluster | 113 s | 256 s |

That is **0.85 of c18c3ae8's makespan and 0.82 of its CPU time** (goal 0.5), and **slower than the second release's** [92.5 s](clinic-regression.md).
**The `auto` night was slower than the trusted-only one** (goal: 3 times as fast at 2 million encounters), at **5.5 times the roofline**. The order favors trusted-only, whose JVMs were warm.
82% of the map CPU time is eligible to leave, and 80% of that ran outside.

## The wide night on separate machines

At 3d4a18c6, on 70 + 422 single-core workers with 28 million rows (320 GB) and 2 Gbit/s, ingest took **967 s**, `release --wait` **661 s**, the first night **153 s**, and three later nights **140 to 158 s**.
Every output was exact. The journal shows [where that time goes](full-size-table.md), and has runs with [power loss, data beyond memory and replaced workers](power-loss.md).

The runs below are of the second release, at the commits shown, and predate the [stricter analysis and verified reads](cost-of-fixes.md).
Workers are single-core virtual machines with 4 GiB, whose processors differ by up to a factor of 2. Their traffic goes through
tunnels that use that core. The round trip is 20 ms, and the 900 workers were in four sites. Each figure is one run, in the order shown on its cluster, and every output was exact.

| Workers | Rows | Commit | Link | Night | Makespan | Task CPU, trusted and untrusted |
|---|---|---|---|---|---|---|
| 70 + 900 | 28 million | 4f787205 | 2 Gbit/s | First | 150.3 s | 4,971 s, 38,875 s |
| | | | | Second | 141.2 s | 4,685 s, 35,952 s |
| | | | | Third; the coordinator leader, 3 trusted and 46 untrusted workers lost | 219.4 s | 4,431 s, 35,437 s |
| 7 + 90 | 2.8 million | a9968d35 | 200 Mbit/s | First | 99.1 s | 401 s, 3,781 s |
| | | | | Second | 81.6 s | 364 s, 3,393 s |
| | | | | Third, trusted-only | 548.0 s | 3,272 s |
| | | | 12.6 Mbit/s | Fourth | 101.1 s | 429 s, 4,016 s |

The untrusted pool gained **5.5 and 6.7 times** (goal 8), and **5.4 times** on the tight link (goal 6). A core's throughput at 70 + 900 was **64 to 76%** of that at 7 + 90 on the same commit (goal 80%).
Ingest ran at **13 MB/s** for each of 7 trusted cores, and 5.7 MB/s for each of 70 (goal 50).
