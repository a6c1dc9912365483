# Review of the link and of assumptions about libraries

## Problem

The pool merge, shared text, column loops, the second mapper rewrite, key ranges and membership changes were written quickly, and
tested only by their authors. A model that wrote none of them read them, and ran each suspicion as a test before any fix.

## Findings

| Finding | Evidence | Fix |
|---|---|---|
| **Leak.** Task and unit IDs shared a counter with trusted tasks and stores. The gaps counted them, also for jobs over wholly sensitive files and for blocks that were mapped again. | `PlacementTest` | A sequence of its own; a unit takes the ID of its first task. |
| **Wrong answer.** A reducer's `if (top == null) top = key.toString()` counted as lazy initialization, because the reused key is allocated once. Each key range would have kept its own first key. | `ReducerIndependenceTest` | The key, the value and their parts are never invariant. |
| **Wrong failure.** The converted `run` was used by every execution. Hadoop's loop then called `getCurrentValue` outside the job's `try`, so a job that skips the records of a lazy reader failed. The sampled comparison used the same class. | `RunOverridesTest` | `run` stays, and `map` is added beside it. |
| **Wrong answer.** In a method that scans the line, an ordinary `int` from 0x7D000000 on was taken for a tagged index. | Three cases of `parsers.txt` | Each untagged input of such an operation is checked, and defers its row. |
| **Wrong answer.** A scan loop could read the length of its own builder through `CharSequence`, so its iterations were not alike. | `BuilderLengthInLoop` | Only the length of a `String` or of the scanned text is constant. |
| **Wrong answer.** `cache.computeIfAbsent(k, x -> x) == k` is true once for each split, but counted as independent. | `mappers.txt` | No map is a cache in code that compares two values by identity. |
| **Wrong answer.** A reused opencsv parser misreads two leading quotes after a failure, but the search for such lines knew only double quotes. | opencsv's source; `AnalyzingPlannerTest` checks the plan | With another quote character, the job maps by split. |
| The leak test had no merge and no spill outside. | | One job merges on real workers. One worker spills everything, in the test's process, since the budget is an eighth of the heap. |
| The threat model omitted column indexes, gaps in job IDs, what a relabel shows, and how far the timing channel narrows. | | Documented. The channel remains. |

The check of tags costs a deferral for 0.2% of the hash codes that a scanning method computes. That was not measured.

## Each field that leaves

| Field | Source | Can a labeled value influence it? |
|---|---|---|
| Block content and ID | The sanitizer's seal, and the content's hash | Only through which fields are withheld |
| Classes, settings, combiner | The code check's seal | No, within that check's limits |
| Mapper traits, flag names, delegates, column indexes | Bytecode and the table's schema; the probe reads sanitized rows | No |
| Task ID, unit ID | The untrusted sequence | No, since the fix |
| Job ID, epoch, repair delay, excluded worker | Counters and configuration | Only if a wrong analysis excludes an honest worker |
| Slice index | The block's index in the input | No; it counts blocks that are not sent |
| `max_result_bytes` | Sanitized sizes and earlier results | Only its choice between three forms, by timing |
| `min_held_bytes` | 0 or 4,096, by measured CPU time | By timing |
| Holders and their task IDs | The pool's own receipts, in slice order | A rejected partial cancels the whole list |
| Range index and count | The receipts' sizes. Ranges are hash intervals, so no key is sent. | No |
| Block import: ID, source group, its live members | The pool's own reports and sanitized sizes | No |
| Cancel, release, remove blocks | IDs | By timing; a relabel removes the blocks that hold the value |
| Heartbeats, probes, gRPC headers | Constants. `cancel` sends RST_STREAM without its text, and the gateway serves the pool no call. | No |

## Checked without a finding

- **Text.** All of `cordon-text`, by reading. `FilteredHashSet` overrides each public instance method of JDK 25's
  `HashSet`, and `SymbolicReader` each reading method of its `StringReader`.
- **Column loops.** All of `runtime.vector`, by reading: each opcode, division, NaN, checks that a condition absorbs,
  piece counts, and state that only a rejected path writes.
- **Analysis.** About 40 more mappers with caches, views of caches, flags and lazy initialization got a safe verdict.
- **Joined blocks.** `BlockCutter` ends a block by the weights and hashes of its labels; withheld lengths only cut parts.
- **Key ranges.** 16 more reducers that keep an input, or depend on a reused buffer, were not split.
- **Containers and parsers.** 35 more mappers that scan lines, or pass withheld fields through collections, streams,
  comparators, joiners and Commons CSV, equalled the unmodified classes. The stand-in for opencsv's `CSVParser`
  agrees with `parseLine` of 5.12.0 on well-formed records, by reading; other versions were not read.
- **Membership.** `MembershipEndpoint` does not check that fewer voters are added than stay. Ratis 3.3.1 does
  (`RaftConfigurationImpl.changeMajority`), unless `member.majority-add` is set, and so does `Deployment`.

Wrong guesses: that a first-record flag which also guards lazy initialization would skip the initialization, that a search
from beyond the line's end would throw, and that a loop over a wrapped context would be converted. Tests refuted all three.

## Open

- Not read: the sanitizer, the derivation of combiners, most of the
  shuffle, Hadoop's source and gRPC's source.
