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

## Second review

Another reader took the parts that the first had not read, and the libraries' sources. Each finding was a failing test first.

| Finding | Test | Fix |
|---|---|---|
| **Leak.** The records that an unclosed quote swallowed never reached the dictionary, so copies of their values left. | `LabelingTest` | Their values are collected too. |
| **Leak.** In concatenated exports, a repeated header with reordered columns made sensitive fields public. One with a byte-order mark left as a row. | `LabelingTest` | An error; the mark is skipped. |
| **Leak.** A gzip or unmarked UTF-16 file passed as `format: text`, where no value can match. | `FileFormatTest` | A NUL in the first 4 KiB is refused. |
| **Leak.** A setting that the driver withheld left under its deprecated name. | `AnalyzingPlannerTest` | Both names are withheld. |
| **Wrong answers** of derived combiners: `compareTo(max) == 1` taken for a first-value flag, different contents on a win and a tie, a seeded `>=`, an unsorted list read through a view, a presorted array, set keys with identity equality, a top-N bound that changes, and membership in a set that evicts. | `reducers.txt` | Such reducers get ordered values. No benchmark reducer's analysis changed. |
| **Wrong answer.** The read limit of a withheld field's `replaceAll` threw into the mapper, which could catch it. | `containers.txt` | The row is deferred. |
| **Leak.** Parquet strings without a string annotation became hexadecimal, where matching cannot see them. | `ParquetStreamTest` | Valid UTF-8 becomes text. Other bytes are an error unless the column is sensitive. |
| **Wrong answer.** Blocks, columnar splits and combiners partition a deserialized key, which lacks the fields that `write` omits. | `AnalyzingPlannerTest` checks the plan | If the partitioner or `hashCode` may read such a field, the job maps by split without a combiner, where `SplitMapping` partitions the mapper's own objects. |
| **Hadoop.** `LineRecordReader` gives the line after a bare byte-order mark the key 0, not 3. | `FileFormatTest` | As Hadoop. |
| **Hadoop.** A `WritableComparator` deserializes into its own key class, which need not be the job's. | `OrderedShuffleTest` | As Hadoop. |
| **Ratis.** A linearizable read of 3.3.1 skips the heartbeat once a commit index was confirmed (`ReadIndexHeartbeats`), so a cut-off leader answered stale reads. | `CoordinatorGroupTest` | `LeadershipCheck`: one batched probe round for each read. Its cost was not measured. |

A throwaway generator of loop bodies ran 33,000 reducers after the first fixes. About 11,850 were decomposed, and each of those
ran on nine data sets against the ordered shuffle. One differed: the set that evicts.

Read without a further finding:

- The sanitizer and labeler, the reducer analysis and its models, the shuffle, the pool merge, column loops, placeholders and the rewrite.
- Every outward path of the gateway. The table above still holds.
- Hadoop 3.5.0: `Text`, `LineRecordReader`, `ReduceContextImpl`, `WritableComparator`, both `TextOutputFormat`s, and
  deprecation in `Configuration`. Splits come from the driver's own input format.
- gRPC 1.85.1: `cancel` sends only a code, request headers are constants, and the keepalive of 10 s is exactly its minimum.

The commits after 4835afc, up to 9eaeead, were read as diffs, and gave no leak, wrong answer or weakened test. Two defects that
this review missed were found by others: an older catalog opened with an empty dictionary (e5f08a9), and `LeadershipCheck` itself
failed a job with UNKNOWN once the leader's log had closed (9eaeead).

Wrong guess: the first test of an unclosed quote passed, because a fragment of the value entered the dictionary by accident.

A block that waited for the link, or was sent again after a loss, left with values that a later ingest had labeled. Its
holder now searches it first, whenever the dictionary has grown since its ingest (e31efef). On a match the block stays inside.
Sanitizing it again automatically was rejected, since that publishes a new file version with no user to audit. The search's cost
was not measured; a label that commits during the upload itself is still too late.

## Open

These come from reading, and have no test:

- A stray quote that encloses a short malformed line can look like a well-formed record.
- A repeated header that is both renamed and reordered is not recognized.
- A field counts as serialized when `write` and `readFields` both access it. A partitioner that reads a field which is written
  only in part, or only under a condition, still gets the deserialized value in block mode. The scan does not follow calls into
  subclasses of a field's declared type, or into a helper that the partitioner calls through an interface.

Not read: Netty's and the JDK's sources, and Hadoop's counter classes apart from `Limits`.
