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

The first row's parts were built together. Each serves other jobs, so the time by job separates them:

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

## What failed

- **One string for each distinct word of a task, with tables of word functions by reference: 1,475 to 1,850.** It was meant to spare allocation and hash codes, and to compute `countSyllables`
  once for each word. The 50,000 words do not fit the second-level cache, and the third level was of no use on the busy host: 27% of the samples were the first loads of a key, a string or a result.
  [The dictionary](shared-text.md) failed for the same reason, and rounds did not cure it. Filters on cached hash codes changed nothing (1,987 and 2,015).
- **The guess that a round must fit the second-level cache.** With one row a round, every turn missed on its job's own columns, placeholders and scope. Those misses depend on each other,
  while tokens are read in order and prefetched.
- The JVM's default inlining limits: 1,491 and 1,439, with 0.5 ms more compilation for each row of the first pass.
- Reusing inside what the untrusted pool computed for a deferred row: it computes nothing there, since the note is withheld.
