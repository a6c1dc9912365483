# Omitting the iterations of token loops

A model wrote and measured this.

## Problem

[On 70 + 422 machines](full-size-table.md) the mappers took 80% of the trusted map phase and 88% of an untrusted worker. A wide row has a note of
10 KB and 1,300 words. The jobs cut it three times, visit its tokens 20 times and search it with 30 patterns. [Rounds](text-rounds.md) already shared every
result that two jobs repeat, except one loop. What remained was each job's own visit of each token, at 12 to 25 ns, and a profile with no leaf above 5%.

**Limit.** A plain loop decompresses a note in 9 µs and probes each of its words once in 29 µs (the rates of that table), so about 40 µs a row. The code took 1,450.

## Method

The *loop* is a throwaway program. It maps five blocks (10,534 wide rows) with 160 of the night's jobs through `Interleaver`, with the workers' JVM options,
and with a class loader of renamed classes for each text mapper, as in the untrusted pool. It checks a digest of all emissions, which was equal for all versions.
The host had a load of 60 to 95 on 32 cores, and equal runs differed by a factor of two. So **each pair ran at the same time on one core**. Figures are the task thread's CPU time
in the second pass, in µs for each row.

## Changes, in order

| Change | Before | After |
|---|---|---|
| Lazy tokens, omitted iterations, lazy sets, proven tokenizers, a faster `toLowerCase`, and hashes that ignore the names of tables | 1,448 | 999 |
| Rounds of 1.5 MB in place of 256 KiB | 981 | 841 |
| Rounds of 5 MB (4 MiB was chosen) | 811 | 687 |
| One pass for the anchors of all patterns | 719 | 655 |
| Separators by vectorized ranges | 6.9% of the samples | 3.8%; 614 and 610 in time |

All changes together, against 57504d1b:

| The loop, three pairs each | Before | After |
|---|---|---|
| Sanitized blocks, second pass | 1,381; 1,315; 1,334 | 594; 577; 592 |
| The same, first pass, with the compilers' threads | 2,313; 2,399; 2,243 | 1,285; 1,345; 1,280 |
| Completions, and the five cohort jobs on whole blocks; mean of passes 2 to 5 | 169; 170; 177 | 95; 86; 92 |
| Completions alone (one pair) | 127 | 64 |
| Whole original blocks, second pass (one pair) | 1,324 | 608 |
| **Other jobs and text**: 11 mappers on licenses and this manual, third pass (one pair) | 464 | 389 |

So the gain depends on the jobs. Of those 11, the two with omitted iterations fell by 41 and 54%. One that sums the lengths of a tokenizer's tokens rose from 9 to 13 µs, and
the others fell by 1 to 20%. A text with a character that is not ASCII gets neither the proven tokenizer, the lazy set, the faster `toLowerCase` nor the shared pass of patterns.

On a local cluster (2 + 3 workers on 5 cores, one run each, not paired; every output equals the reference), task CPU time was, in seconds:

| Night | Trusted, before and after | Untrusted, before and after |
|---|---|---|
| Wide, 140,000 rows, `untrusted`, cold | 95, 90 | 296, 133 |
| The same, warm | 71, 60 | 255, 116 |
| Clinic, 200,000 encounters, `trusted`, cold | 169, 167 | |
| Clinic, `untrusted`, after that | 109, 111 | 71, 69 |

The later wide nights ran under a profiler. At that size, the comparison of each job's first block with its unmodified mapper is 62% of the trusted map tasks' samples. It does not grow with the rows, and is unchanged.

The first change's parts were built together. Each serves other jobs, so the time by job separates them:

| Jobs | What serves them | Before | After |
|---|---|---|---|
| 4 `NegatedFindings` | Omitted iterations with an increment, lazy tokens, `toLowerCase` | 234 | 90 |
| 3 `RichestVocabulary` | The lazy set | 206 | 74 |
| 8 `PatientRisk` and `DiagnosisKeywords` | Omitted iterations | 162 | 74 |
| 10 that call `Lexicon` | The proven tokenizer, omitted iterations, equal hashes outside | 173 | 113 |
| 5 that count syllables | Only a shorter lookup; they now pay for the strings | 186 | 193 |

Outside, each job's copy of a class has other names, and a function's hash held the names of its tables. So `Lexicon.scoreOutlook` ran once for each job class.

## Why these proofs

Omitting an iteration needs no model of the whole loop. `LoopSummary` follows only the paths of a token for which every test fails, and the unmodified body
handles all other tokens. The tables are read again before each omission, so a body that changes one needs no analysis. A variable is dead at the header if the
header's stack map frame lacks it, which the JVM verifies. The proofs run on the job's original instructions, and the calls are inserted after the guards.

## Tests

`SharedTextTest` compares rewritten and unmodified loops, `LoopProofsTest` says which are proven, and `TokensTest` and `DifferentialTest` compare the calls with the JDK.
Of 18 planted defects they found 15, and three tests were added, which fail on the others. Once, 600 generated loops and tokenizers also equaled their unmodified classes.

## What remains

A row outside is still 15 times the limit. Of its 590 µs, 30 patterns take 205 with the note's decoding, the jobs that count syllables 150, the other tokenizing jobs 190, and the cheap jobs 60.
A table-driven form of `countSyllables` would save about 35 (estimate). The compilers add 3 to 5 s to a cold worker's first 10,000 rows, in 5,700 small compilations and a few dozen large ones, with no single cause.

## What failed

- **One string for each distinct word of a task, with tables of word functions by reference: 1,475 to 1,850.** It was meant to spare allocation and hash codes, and to compute `countSyllables`
  once for each word. The 50,000 words do not fit the second-level cache, and the third level was of no use on the busy host: 27% of the samples were the first loads of a key, a string or a result.
  [The dictionary](shared-text.md) failed for the same reason, and rounds did not cure it. Filters on cached hash codes changed nothing (1,987 and 2,015).
- **The guess that a round must fit the second-level cache.** With one row a round, every turn missed on its job's own columns, placeholders and scope. Those misses depend on each other,
  while tokens are read in order and prefetched.
- The JVM's default inlining limits: 1,491 and 1,439, with 0.5 ms more compilation for each row of the first pass.
- Reusing inside what the untrusted pool computed for a deferred row: it computes nothing there, since the note is withheld.
