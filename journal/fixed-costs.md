# Fixed costs

All figures are CPU-seconds unless they say otherwise. The client and every node shared 3 cores of a 32-core machine
with a load average of 30 to 75, so wall times are inflated, and CPU times vary by a third between runs. Each figure is
one run; two figures are two runs, taken alternately with their comparison.

## Problem

A night of 180 jobs on 4,000 wide rows, all sent outside, cost a cold trusted worker 28.7 s and the coordinator leader
27 s. The guess was configuration parsing and copying. It was wrong:

| Threads of the trusted worker | CPU |
|---|---|
| C2, the optimizing compiler | 12.0 |
| C1 | 3.3 |
| Planning, mapping and reducing | 6.5 |
| Network, RPC handlers and file I/O | 5.4 |

The Java profile is flat. Of 1,211 samples, planning has 447 (the probe 196, the reducer analysis 96), reducing 130, and
copying configurations 50. Compilation and class loading are the fixed cost, so the changes are to those.

## Changes and their own gains

| Change | Workload | Before | After |
|---|---|---|---|
| C1 only for commands that mostly wait | A trivial `jar` | 6.9, 7.3 | 4.2, 4.2 |
| A class-data archive for the command | The same | 4.2, 4.2 | 2.8, 2.7 |
| Building only the named subcommand, and Netty without its flight-recorder events or epoll; not alternated | The same | 2.8, 2.7 | 2.4 to 3.1 in 7 runs: within the noise |
| C1 only for coordinators and gateways | The leader during the night, trusted pool only | 23.4 | 10.5 |
| The same | A coordinator's start | 14.3 to 15.5 | 7.1 to 7.8 |
| Class-data archives for nodes | A coordinator's start | 7.1 to 7.8 | 5.3 to 5.9 |
| The same | A trusted worker's start | 5.1 to 6.9 | 3.6 to 3.7 |

A batch also polls less often as it grows; that gain was not measured by itself. With all changes together:

| Workload | Before | After | Goal |
|---|---|---|---|
| A trivial `jar`, wall | 4.6, 5.3 s | 1.9 to 3.4 s | 1.5 s: **missed on this loaded machine** |
| 180 trivial jobs on a cold cluster, wall | 19.9 s | 9.7 s (7.9 s the second time) | 10 s |
| Their client | 19.8 | 6.8 | |
| Their workers, for each job | 100 ms | 61 ms (38 ms the second time) | A few ms: **missed** |
| Starting 7 nodes, wall | 15.9 s | 9.7 s | |
| `demo` with 20,000 rows and C1 only, 2 cores, load average 73, wall | | 134 s | 180 s |

The archives cost about 90 CPU-seconds after the first build, and take 400 MB. Later builds reuse the class list.

## Later C2 compilation on workers

C2 compiles a method after 5,000 calls, which for most methods of a worker is far less time than the compilation takes.
These options raise its thresholds 20 times:
`-XX:Tier4InvocationThreshold=100000 -XX:Tier4MinInvocationThreshold=12000 -XX:Tier4CompileThreshold=300000 -XX:Tier4BackEdgeThreshold=800000`.

| Workload | Default | Raised thresholds | C1 only |
|---|---|---|---|
| The cold night, trusted pool only, one worker | 44.5 | 31.8 | 42.7 |
| Its C2 thread | 15.8 | 3.0 | 0 |
| Its task thread | 18.6 | 18.9 | 33.9 |
| A cold ingest of 457 MB, both workers | 34.9, 32.4 | 17.8, 24.3 | |
| The client of such an ingest (not adopted) | 22.2, 18.2 | 18.4, 16.2 | |

These runs say nothing about a full-size night. `cluster start --java-option` passes the options.

## Ingest

The gap between 35 MB/s in a warm process and 15 MB/s on a cold cluster is mostly compilation. Of a cold worker's 17 s
for its half of 457 MB, C2 took 7.1 s, labeling and encoding 6.9 s, and the network 1.6 s. The third and fourth ingests
on one cluster ran at 28 and 38 MB/s for each core. The goal of 50 is **missed**, and the labeling and encoding code is
unchanged. Of 1,119 samples, compression has 227, the dictionary search 205, and the record's own values 127.

## AOT caches in place of class-data archives

A cache needs a recording made on its program's own class path, so the training run starts a real local cluster. It runs
[sample jobs](cold-workers.md); for the figures below it ran 12 of the benchmark's jobs on 2,000 rows.

The machine's speed varied threefold within minutes, so two clusters of 2 + 1 workers, with the same jars, ran at the same
time on the same two cores. This is one run, with the night's 180 jobs sent outside on 1,500 wide rows.

| CPU-seconds | Class-data archives | AOT caches |
|---|---|---|
| Starting 8 nodes | 28.5 | 27.3 |
| The night: two trusted workers | 40.7 | 35.6 |
| Its three coordinators | 34.8 | 31.3 |
| Its untrusted worker | 18.1 | 20.7 |
| Its client, user time | 13.3 | 12.6 |
| A trivial `jar`, user time; not at the same time | 1.6 to 1.8 | 1.9 to 2.5 |

The gain is about a tenth in the trusted pool and none for the command. It was not measured on a full-size night.

With the whole cluster on two cores, a trivial `jar` took 0.7 to 0.8 s with class-data archives at a load average near
35. At a load average near 60 it took 1.8 to 3.0 s with them, and 2.3 to 2.6 s with AOT caches. The first job of a
cluster takes about twice as long. Batches of 180 trivial jobs took 8 to 34 s, so the goal of 10 s is **not shown**.

- JDK 25.0.3 crashes in `AOTClassLinker::write_to_archive` on the trusted worker's recording. Its log shows lambdas over
  ASM's types, whose class files are too old to be cached; without `AOTInvokeDynamicLinking` it does not crash.
- A cached class has no code source location once its jar has moved, which broke `cluster start` from an unpacked archive.
- Cached adapters are machine code, so they are left out of caches that travel to other hosts.
- The caches raise the packaged archives to 210 and 98 MB.

## What failed or is left

- picocli applies `modelTransformer` only to a command that is constructed as a `CommandLine`. Adding subcommands by
  class broke `fs -ls`, which the training run caught.
- Writing job.xml is still a fifth of the client's samples.
