# Text work on deferred rows

## Problem

The hybrid wide night is bound by its trusted cores. In a cold night of 60,000 rows with every legal mapper outside, the two
trusted workers used 85 CPU-seconds: tasks 38, the optimizing compiler 17, the first compiler 9, network, RPC and file threads
16, and the collector 3. Of the task thread's samples, completion had 42%, planning 25%, reducing 12% and the cohort jobs 7%.
Only completion and the cohort jobs grow with the rows.

A block has about 90 deferred rows, whose 100,000 tokens are 13,000 to 18,000 distinct strings. So the token dictionary was
built for little reuse, and each job's pass then missed the cache on its scattered strings.

## Method

The *loop* is a throwaway program on one core that starts cold, completes 48 blocks (96,000 rows) for the night's 60 offloaded
text jobs, and then maps them for the 5 cohort jobs. It ran on a shared 32-core AMD EPYC at a load of 30 to 45, where equal
runs differ by up to 20%. Compared versions ran at the same time on neighbouring cores. No makespan was measured on an idle
machine.

## Changes

| Change | Measure, CPU-seconds | Before | After |
|---|---|---|---|
| Tokens of few rows are stored as they were cut | The loop's 60 jobs | 15.2 | 13.2 |
| Short calls are replayed from a log | The two jobs that count syllables | 1.02 | 0.46 |
| The ASCII check of a long text is shared | Samples of that copy, of about 3,000 | 264 | 86 |
| All three, with a pre-touched heap | The loop's 60 jobs | 14.2 | 8.2 to 9.1 |
| A tokenizer that runs alone cuts its text at once | The top term of `text.txt` on 43,000 notes, both on one core | 7.8 | 6.9 |

The last change about repays that job's earlier loss of 15%, whose cause is still not known. The cohort jobs, now over a quarter of
the loop, are unchanged: they read different rows, and spend their time in zstd and in their own tokenizer.

With the options of [worker-compilation.md](worker-compilation.md), the night above went from 85 to 67 trusted CPU-seconds, and one
worker's completion from 1,612 to 803 samples, with equal outputs. Each is one profiled run, and other changes landed between them.
Planning is now the largest part of the task thread at that size, and is unchanged. AOT caches took the earlier version from 85 to
76 s, but only the run without them was profiled.

## What failed

- **Plain tokens for the first rows of a whole block.** The table of short results then held strings that were not the
  dictionary's, so its comparisons missed the cache, and the syllable jobs took twice as long. The caller now states its row count.
- **A young generation of 96 MiB** cut the task thread from 16 to 12 s, and raised collection from 2.5 to 8.7 s. The gain was
  not the cache's: first touches of memory are slow on this virtual machine. A pre-touched heap gave the same, with 0.3 s of
  collection. It was not adopted, because it delays a node's start by seconds for each gigabyte.
- Mapping tiles of rows with every job was not built. It needs each job's run to be resumable, and plain tokens get most of its
  gain in the trusted pool.

## Scheduling

A night under `auto` with 2 + 10 workers on 4 cores, where submission and the untrusted pool were the slow parts, completed its 31 blocks
in 128 tasks, since jobs start as they are planned. Each task with a tokenizer cuts the notes again. Tasks that were taken back or
probed inside cost up to 2 s, against a target of 0.25 s, because a job that reuses another's tokens is estimated without them.

A job is now probed inside only once its completions have cost as much as its last whole slice. That gain was not measured. The
estimate itself, the size of tasks that are taken back, and the fragmentation are **unchanged**. The first comparison of each
untrusted worker with the unmodified classes took 0.2 s, which at 13 untrusted workers for each trusted one is about 3 s of a cold night.

On a narrow night (1.2 million rows, 2 + 3 workers, 58 Mbit/s, one run each, equal outputs), `auto` mapped 78% of the rows of the five
per-patient tokenizers outside. They took 4.9 trusted CPU-seconds, against 17.3 trusted-only.
