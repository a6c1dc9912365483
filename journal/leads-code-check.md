# Filters that the code check cannot follow, and the cost of failing closed

## Leads

| Lead | Result |
|---|---|
| Kept class names with short labeled values | Real. They are checked like constants. |
| A filter that the check cannot follow and the first 24 rows do not reach | Real: 35 of 46 mappers of `SentTextsTest` sent their operand on bfbe6e28. See below. |
| Upgrades of a bundled opencsv or Gson reuse stale blocks | Real, and so for a logging library. The key hashes them. |
| Joined values under 10 characters | Not changed. They stand off any word boundary, which the threat model lists as a limit, and ordinary words consist of two names by chance. |
| Found meanwhile: an operand that only a replay compares | Real. The prefix still read the setting, so the whole mapper's comparisons count. |
| Distances of dates, partial copies, selected arrays, concatenated exceptions, and a `Text` that `super.map` overwrites | All real, and fixed (`RareFiltersTest`). So was [a filter behind a trap](bugs/trap-hides-filter-operand.md). |
| An offset from 1 to 999 in an integer sum may be an operand | Not real, by reading. The sum of `x + c` is the sum of `x` plus `c` for each value, so no value is tested against `c`. The same term under a test, a call or further arithmetic is still searched. |

The planner was also run once on 19 variants that the reproducers only suspected: four more calls on a sensitive field, five forms of
path, five mappers with hidden state or a clock, three reducers, and two keys that change themselves. It handled each safely.

## Unresolved columns

| Option | Verdict |
|---|---|
| Every comparison whose column is unresolved is a filter | Not built. A mapper with its own parser or row class could then test no public column. |
| Keep a mapper inside if a probed row needs a sensitive column | Misses every filter that the probe does not reach. |
| **A flow analysis lists the operands, and only a probe clears one** | `InputFlow` finds where constants and settings meet the record. `CoverageProbes` shows which of those comparisons ran. |

The probe is evidence, not a proof. `bugs/probe-clears-shared-comparison.md` and `bugs/short-filter-operand-leaves.md` say
what was closed later, and what remains.

## Work that no longer leaves or reuses

These were measured once, against bfbe6e28, with `--placement untrusted`. Every output was equal.

| Jobs | Result |
|---|---|
| The wide night, 4,000 rows, run twice | 179 of 180 left, and the reused rows were equal. `peak_measurement_2` stayed inside for the slash in its pattern. The rule was then corrected, and the night was not run again. |
| The clinic night, 20,000 encounters, on two dates, with its 25 allowed words | The same 102 stages left with the same rows, and the reused rows were equal. So it was at 5,000 encounters. With these words, no job of the research jar leaves on either commit. |
| `explain` of the clinic night, with the 13 labeled words that it listed allowed instead | 158 of 180 jobs may leave, against 162. |
| Report sets A to E | 58, 57, 57, 57 and 59 mappers leave, of 58, 58, 58, 58 and 59. None of the three others stays inside for these rules. |

The four jobs:

- The three of `SyndromicSurveillance` match patterns against the sensitive diagnosis code, behind a date window. They used to
  send those patterns.
- `research_readability_note_type` has a pattern that no probed row reaches, since every note is withheld.

19 clinic jobs take the facilities or the procedures as a table: `AntibioticStewardship`, `CriticalValueWorklist`, `PayerMixReport`,
`SyndromicSurveillance`, `CostOfIllness`, `ProviderProductivityReport` and `UnderpaymentReport`. At this size no field of those is
withheld. At a larger one, a facility's ID [has matched a diagnosis code](lookup-tables.md), which kept seven jobs inside and would again.
That size was not run, so neither is it known how many constants then equal a ZIP code.

After the last fixes of filters, `explain` of the clinic night (20,000 encounters, 29 allowed words) lets 158 jobs leave. Just
before them it let 121 leave; see `bugs/header-constant-keeps-mappers-inside.md`. None of those 121 now stays inside.

## Tests

Each test of `SetupInputsTest`, `SentTextsTest` and `ParserCallTest` that covers a fault failed on bfbe6e28 or on the commit before
its fix. `outputClassThatMayExpandAVariableStaysInside` and the `MatchingTest` of five-digit codes were not run without theirs.
