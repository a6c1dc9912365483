# Compilation on single-core workers

## Problem

In a cold wide night (250,000 rows, 2 + 26 pinned cores, idle 32-core machine), each trusted worker spent 24 to 27 of
its 92 seconds in the optimizing compiler, and each untrusted worker 12 to 14. A night has 44 job classes, and much of the
code that reaches the default thresholds runs for only a few seconds.

## Options

| Option | Makespan, 3 alternating runs | Optimizing compiler, trusted worker |
|---|---|---|
| Defaults | 91.6 s (90.9 to 92.8) | 24 to 27 s |
| Tier 4 thresholds times 20, and transparent huge pages (chosen) | 76.1 s (75.8 to 77.9) | 8 to 9 s |

The two flags were not timed apart on the night. Task CPU time rose by about 3%, and collection time fell from 1 or 2 s
to under 1 s. A night of hours gains nothing from the thresholds, and loses nothing, since hot code still reaches them.

Table lookups for `Character.isLetter` and `toLowerCase` took a tokenizer from 65 to 55 µs a note in a loop of its own,
on a loaded machine. A byte-array replacement for `StringBuilder` reached 45 µs, but was not built: the symbolic rewrite
already tracks builders. A small young generation and compact object headers showed no gain above the noise.

## Inlining and the heap

With those thresholds the two compilers still took 30% of a cold trusted worker. Job classes are not the cause: a jar's jobs share
one rewritten copy unless they have mutable statics. The options below ran side by side in the loop of
[deferred-text.md](deferred-text.md), three times each unless fewer figures are given. Compilation is the process's CPU time less
the task thread's and the collector's.

| Option | Process, s | Compilation, s | Task thread on whole blocks, s |
|---|---|---|---|
| None | 17.7, 20.2, 21.0 | 5.1 to 6.4 | 36.5 |
| `FreqInlineSize=100` and `MaxInlineLevel=9` (chosen; not timed apart) | 14.7, 15.5, 15.5 | 3.0 to 3.3 | 37.4 |
| `InlineSmallCode=1000` | 16.4, 17.8, 17.8 | 3.5 to 3.7 | 36.8 |
| Both | 16.2, 17.1 | 2.8 to 2.9 | |
| Fewer loop optimizations | 17.2 | 4.8 | |
| Tier 3 thresholds about 10 times higher | 16.7, beside 16.3 and 18.0 without | 4.3, beside 4.8 and 4.9 | |

On a narrow night that the options were not tuned on (1.2 million rows, trusted-only, one run each, equal outputs), the optimizing
compiler went from 31 to 20 s and the task threads from 129 to 124 s. Warm throughput over hours was not measured.

A deployed worker's heap now starts at its limit. With the parallel collector and 4 GiB of memory, collection in the loop took 1.9 s
from 10%, 1.5 s from the limit and 0.6 s when also pre-touched; one run each, and the loop holds no job state. A larger `MetaspaceSize`
would avoid full collections worth 0.3 s of an untrusted worker's profile. It was withdrawn after `LeakTest` ran out of memory on its
heap dumps, which hold more garbage without those collections; that cause is not confirmed.

## Wrong guesses

Three nights on the development machine took 133 to 155 s with the untrusted pool a third busy. That looked like a
collapsed link estimate, and then like slow block fetches. The scheduler's log showed a full queue, and the kernel's
run-queue times showed the workers waiting for cores that other work held: `nice` has no effect between sessions when
the kernel groups them. Time nights on an idle machine only.

The first of those nights also had 30 wrong files. The reference listed its input in the local file system's order,
which numbered map tasks of equal size differently. Only inputs with several full splits show it.
