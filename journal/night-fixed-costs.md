# The fixed costs of the clinic night

The developer was a model.

## Problem

The clinic night took 76 s at 150,000 encounters and 134 s at 600,000, so about half of it is fixed. The goal was half of bbf7751b's time. **These changes do not reach it.**

## Method

200,000 encounters with the real vocabulary, `auto`, 2 + 3 pinned workers on 6 cores, restarted without stored analyses before each night. The load average was 80 to 200 on 32 cores,
so CPU times are nearly twice those of an idle machine. Each figure is one run. The *ratio* divides the trusted workers' CPU time by that of the untrusted map threads, whose work and options
were fixed; equal runs differ in it by about 3%. Only the four nights of the next table and the final one had their outputs checked, and all were exact. The research jobs ran inside throughout.

## Where the time goes, at 57504d1b

| CPU-seconds, with async-profiler | Cold, two runs | Warm | Warm, `trusted` |
|---|---|---|---|
| **Both trusted workers** | **260, 275** | **142** | **159** |
| The optimizing compiler | 55, 58 | 12 | 17 |
| The first compiler | 17, 19 | 6 | 2 |
| Planning | 36, 38 | 12 | |
| First blocks under the unmodified classes | 23 | 18 | 16 |
| Verification of parsers | 9 | 0 | 0 |
| Other mapping and completing, about | 55 | 47 | |
| Reducing | 11 | 8 | |
| Network, RPC, fetch and file threads | 26, 28 | 23 | |
| Collection | 4, 5 | 3 | 3 |
| **Three coordinators, with the check of the outputs** | 102, 104 | 102 | 86 |
| **Two gateways** | 20, 22 | 18 | 12 |
| **The client**, in other runs | 29 | | |

The two warm makespans were 99.7 and 100.8 s, so `auto` neither won nor lost; `trusted` ran last, on the same JVMs. No driver needed a process.

The profile is flat. The optimizing compiler's time covers over 1,300 methods: job classes and their libraries take 17 s, and ASM and the analyses 10. The largest parts of planning are the points-to analysis
(7 s), the analysis of filters (6 s) and its probes (6 s). Of the suspects, loading job classes takes 6 s, the reducer's analysis on the second worker 2, redaction 2, stack walks for the engine's own reads 1,
and copying configurations 0.7. A third of the coordinators' time is in network threads.

## Changes

| Change | Gain |
|---|---|
| The warm-up also has short rows, four parsers, dates, decimals, a mapper with state and the comparison | With six rounds and the profiler, a ratio of 3.76 against 4.00 and 4.18. Compilation levels off after two rounds, which is what workers run. |
| `InlineSmallCode=600`, thresholds half as high, and no profiling while the optimizing compiler has a queue | With two rounds of that warm-up, 3.56 and 3.48 against 3.98 without either. The optimizing compiler took 40 and 38 s against 55. The options were not timed apart. |
| Jobs wait for the plans of others over the same input | In the simulator, 60 jobs over 40 blocks on 26 threads took 247 tasks, against 2,240 when the rule did not apply. **Not shown on a cluster:** three untrusted workers queue anyway (552 tasks against 559). |
| The comparison finds line ends by words | That loop had 1.7% of a trusted worker's samples on the wide night. Not timed. |

With all of these, and the other changes up to 83c658d4, the workers took 233 s, a ratio of 3.55, against 265 s and 3.98 at 57504d1b. The research jobs, still inside, had 62 of the tasks' 144 s.

The options were not tuned on the wide night. With 30,000 rows outside, its trusted workers took 100 s against 104, and its untrusted ones 65 against 70, which is within the drift of the leader's time.
A dry run of a 1 GB ingest took 119 to 120 s against 120 to 121, three times each side by side.

## What failed

| Option | Ratio, against 3.98 | Why not |
|---|---|---|
| Thresholds six times higher | 4.32 | Profiled code is so slow that it spends more than the compiler saves. |
| The optimizing compiler at nice 6, and the delayed profiling | 3.74 | It needs a native call for one thread. |
| `FreqInlineSize=50`, `MaxInlineLevel=5`, `InlineSmallCode=600` and fewer loop optimizations | 3.62 | See the last row. |
| Those, the warm-up, and no uncommon traps | 3.58 | The warm-up's code then survives, but all code is slower. |
| Those, the warm-up, and thresholds a third as high | 3.43 | See the last row. |
| The chosen options with `FreqInlineSize=50` and `MaxInlineLevel=5` | 3.41; a few columns had been withdrawn | The wide night's untrusted map threads took a fifth longer, cold and warm. |

- The first rule for waiting counted the plans of all workers. When one worker had them all, the other reclaimed the waiting jobs, and the simulated night took 12.5 s against 9.2.
- The warm-up was expected to move a fifth of the workers' time out of the night. The optimizing compiler still spent 49 s during the night, against 55.

## What stands in the way

Even a warm worker with stored analyses and verdicts takes 0.53 of a cold one's time, so halving the night needs less work on rows too. A new jar's analyses, its first blocks and the verification
of its parsers are a quarter of the cold time, and are checks. The last two grow with the blocks. The warehouse night and the jobs of the [first contact](first-contact.md) were not profiled.
