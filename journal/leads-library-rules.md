# Library rules and rewritten code fail closed

## The defaults

- **Library calls.** `library-methods.txt` lists about 3,300 methods by owner, name and parameter types, with their effect on the
  receiver and their written parameters. Any other call is unproven. The overloads were expanded by reflection from a hand-written
  list of names, and those with mutable parameters were reviewed from their documented behavior, and later
  [by running them](#the-list-against-the-libraries). `LibraryMethodsTest` checks that each entry exists, and that no supertype's entry hides a subtype's write.
  Reads of the clock and of files are still recognized by patterns in `LibraryRules`.
- **Omitted methods** are traps, and **handlers** report what they catch. `CaughtExceptions` decides by the exception's class, so a
  defect of a model that throws a listed class, such as `IndexOutOfBoundsException`, would still pass as an input error.
- **Each rewritten mapper is compared** with its unmodified classes: on a job's first block in either pool (`TaskRunnerTest`), and on
  one block of each worker when it maps by split (`SplitComparisonTest`). That costs one more unmodified block for each. A mapper that is
  not deterministic cannot be compared, so it no longer reads columns.

The new tests were run against the earlier main sources, and failed there, except for their controls. `LibraryMethodsTest` and the
two tests of the comparisons need the new classes, so they were not. `UnprovenCodeTest` failed there at its log levels and its
interned strings, before it compared its other jobs.

## The list against the libraries

A model read all entries for views, kept operands and callbacks. A throwaway program then called each entry 60 times for each
owner, on random sample objects, and compared reflective snapshots of the receiver and the arguments before and after. It
also searched the receiver and each supposed copy for references to the operands. Of 3,085 entries, 2,965 returned
normally at least once; the other 120, and those for logging and Cordon's own models, were only read. The libraries' source text
was not read line by line, and the snapshots omit static fields.

| Difference from the list | Outcome |
|---|---|
| Cached views, hash codes and texts of collections, `URI`, `Pattern`, `Date`, `StringBuffer` and `Text` | No listed method shows them. |
| A `Collator` that is used as a `Comparator` changes its buffers | Its `compare` is synchronized, and resets them. |
| `StringJoiner.merge` compacts its argument; `DataInputBuffer.reset` keeps its array | Both arguments count as written. Making the buffer a view made ordinary raw comparators stateful, and was undone. No wrong answer is known. |
| Commons CSV consumes a `Reader` that it prints; a `JsonNode` shares its members | See `bugs/copied-map-entry-hides-state.md`, which also has what the reading found. |

Reused objects were also compared with new ones. In 1.5 million trials with calendars, only `set` of `ZONE_OFFSET` or `DST_OFFSET`
survived `setTimeInMillis`. Seven date patterns and six number patterns showed no difference.

## What no longer leaves

These rules keep no further job of the benchmark, the clinic or the five report sets inside.

| Jobs | Check | Result |
|---|---|---|
| Report sets A to E | `ReportScoreTest` | Exact. Mappers outside: 58 of 58, 57 of 58, 57 of 58, 57 of 58 and 59 of 59. |
| Benchmark, wide, 3,000 rows, `untrusted` | `bench night` | All 595 files exact. Every stage but the two that read job output maps rows outside. |
| Clinic, 5,000 encounters, `untrusted` | `bench night`, also on bfbe6e28 | All 554 files exact. No stage lost its combiner, or a tenth of its rows outside. The `research` jar maps nothing outside at that size on either build, so only the next row covers it. |
| Their 698 mappers and reducers | The analysis's verdicts, against bfbe6e28's | `SetBJava17$LazyLookup` gets a new mapper after each deferred row, and still leaves. `ReadmissionReducer` lost its independence to an impossible receiver of a call; the analysis now skips those. |

The three report mappers that stay inside need a sensitive column, keep the line as state, or emit a `MapWritable`, as before.

With all of the earlier fixes, the clinic night at 5,000 encounters is exact, and these 4 of its 207 stages lose their combiner
or a tenth of their rows outside, against bfbe6e28. On a second night, 166 stages reused rows, and no file differed from `--no-reuse`.

| Stages | Loss | Reported reason |
|---|---|---|
| `finance_patient_statements`, `finance_large_patient_balances` | No combiner | `ObjectUtils.max` is an inner loop that depends on earlier values. |
| `finance_productivity_provider_12_months`, `finance_productivity_facility_3_months` | Mapped inside | `setup` reads a file, and the mapper may keep its path or its header. |

## Leads

| Lead | Outcome |
|---|---|
| A `Stream.Builder` as a `Consumer` loses its elements' overrides | Fixed: `Stream.builder` is not listed, and a consumer is written (`mappers.txt`). |
| `LineReader.readLine(Text)` counts as read-only | Real, and fixed by its entry (`mappers.txt`). |
| A mapper's own increments of `MAP_OUTPUT_RECORDS` are overwritten | Fixed for splits that are mapped from columns (`RewrittenCodeTest`). For a replayed mapper and for reducers, see `bugs/own-increments-of-record-counters-are-lost.md`. |
| Exception messages in compiled code have no test | Not real: every JVM runs without `OmitStackTraceInFastThrow` and without code details in messages. `UnprovenCodeTest` now compares such messages. |
| A `CSVParser` in a field of type `Iterable` is consumed unnoticed | Found while writing the list, and fixed (`mappers.txt`). |
| `StreamSupport.stream(spliterator, true)` is parallel | Likewise. |
| A mapper that formats the clock in `setup` gets an honest worker blamed | Not reproduced. Of 119 mappers (17 ways to read the clock, in 7 positions), the planner found 111 nondeterministic, and put a trap before the read in the other 8. The likely cause was [a calendar's initial time](bugs/calendar-field-reuses-earlier-clock.md). |
| Upgrades of a bundled opencsv or Gson reuse stale blocks | Not since their classes are part of the key (`SetupInputsTest`). |
| `intern()` shows what another task of the job has interned | Not fixed. The pool holds its strings weakly, so the reference's own result depends on garbage collection, and a Hadoop cluster, with one JVM for each task, gives yet another. `docs/jobs.md` lists it as unspecified. |
