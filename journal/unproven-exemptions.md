# Removing the code check's unproven exemptions

Developers and testers were models.

## Problem

Testers found eight more ways for a labeled word or a filter's operand to leave in job code. Seven went through an exemption, and two of those had been added for speed.
Each has a file in `bugs`, such as [header-constant-sends-labeled-word](bugs/header-constant-sends-labeled-word.md).

| Exemption | Now |
|---|---|
| A short labeled word in a header constant; a labeled value that a `public` column shows | Deleted |
| A family of settings with a suffix in lower case; a JSON table without a `sensitive` column | Deleted |
| Each word, start and end of any column's name | Whole names, and tests for the header |
| An operand that the probed rows show; a number below 48 | Not beside a known `sensitive` field, if the number is parsed and at least 6 |
| A token that a probe has seen | Deleted |
| A text in a key without five digits | Only the label of a field |
| An approved jar without the mapper's exact bytes | Only a jar without a class of the job's organization |

## Cost

The jobs that `explain --batch` lets leave, once each, on the same stored data: 20,000 clinic and 5,000 warehouse encounters with the real vocabulary and the 25 allowed words,
without approvals, and 4,000 wide rows. "Before" is fe8e1d32. `explain` does not show rows that are deferred, so the share of work outside was not measured.

| Night | Jobs | Before | After |
|---|---|---|---|
| Wide | 180 | 180 | 178 |
| Warehouse, with the first version of the rules | 74 | 41 | 41 |
| Clinic | 180 | 145 | 101 |
| Clinic, with `bmi` as a 26th allowed word | 180 | | 139 |

The first version lost six other clinic jobs. It took `_id,patient_id,`, a test for the header, for an operand, and the JSON member names in the key of a job without reducers.
Both are exempt again: no field spans a delimiter of the header, and without a shuffle no keys are compared.

Two wide jobs now stay inside for the tag of a join, which their combiner tests in a value with a sensitive field. Six clinic jobs do for a constant in a cloned array of parsed
amounts; that cause was not examined further.

The other 38 clinic jobs are lost to one word. The research team's enum holds each table's header, and `bmi` is labeled through "Body mass index (BMI)". No more exact rule was found:

| Option | Verdict |
|---|---|
| Exempt a header that equals an ingested table's | The reproducer's header does. |
| Exempt the parts of descriptions, but not the words of names | `hiv_test` would still leave, and the dictionary has one flag for both. |
| An alias for the word within the constant | [Inexact](listed-column-names.md): JDK code splits and hashes it. |

So the rule stays, and `explain` names the word for `policy allow`.

### Why no proof admits the header

The hope was that the pool holds that header already. It does not: a sanitized block has no names, and a plan has only those that the sent code contains. So the constant would be new bytes.

It would be harmless if it were independent of every labeled value. Take two tables with the header `ward,day,smith,name,mrn`, the same policy and the same rows, in which Smith is a patient. In one, `smith` is a score.
The other was pivoted by surname, and the author copied its header. The code, the catalog and the dictionary are equal, so any rule sends both or neither, and the second sends a patient's name.
`bmi` and a table that was pivoted by a word of the diagnosis are the same pair. Only the owner knows which it is, and `policy allow` says so.

## The second step

It added [the probe of parsers](bugs/own-parser-shifts-filter-operand.md) and [selectors](bugs/branch-constant-leaks-filter-purpose.md), and removed [more exemptions](bugs/exempt-operands-leave.md). The data is as above, and "before" is 57504d1b.

| Night | Before | After |
|---|---|---|
| Wide | 178 | 178 |
| Clinic | 101 | 107 |
| Clinic, with `bmi` allowed | 139 | 112 |

The six new jobs are those with a cloned array of amounts. An array's `clone` counted as a comparison, and a parsed number held the quote that its parser may append.

With `bmi` allowed, 33 jobs of the research team now stay inside, most for the bounds of a date range or a threshold. Their row class takes its fields from a CSV or a JSON parser, so no probe shows a column, and only the exemption of ranges let them leave.
The same code could compare a birth date. A more exact rule would treat a branch as dead if no row decides it and no probe took it. That needs implicit flows through fields, and was not built.

Without the exemption of short texts, a test showed that the result of a set's `add` counted as the set's content. That was corrected after these counts.

A first version kept 11 wide jobs inside, whose unused default of a column index selects a sensitive column. The rule for small integers now accepts a probe, like the others.

## What remains

| Still exempt | Why |
|---|---|
| Numbers below 48, and codes of punctuation, beside a field that is not parsed | The log of exemptions showed them in every parser, and as column indexes that reach a library's state: 0 in 178 places, the quote in 194. |
| Integers up to 5, and bounds of character classes, beside an unknown column | The same. |
| Names of columns in lookups and in tests for the header; a joined table's header in a lookup | Each mapper of JSON and each test for a header needs them. They have passed the dictionary. |
| A label in a key; a scale or an offset | No test uses them, and what the result is compared with is an operand. |
| Values that a driver joins to under 10 characters, or changes | They are encoded for this check. |

None of these is proven to differ from a part of a labeled value. A number of this kind is too short for the dictionary, and says nothing of any one record.

## Changed tests

| Test | Change |
|---|---|
| `ReleasedValuesTest`, `ListedColumnsTest` | Deleted with their exemptions. `LabeledConstantsTest` requires that such constants stay inside, and keeps the cases of time zones. |
| `CodeCheckTest.TokenizingMapper` | Tokenizes its public field and not the line, where its setting would be an operand whatever the dictionary holds. |
| `CodeCheckTest.ObservingMapper` | Its key and value are exchanged, since the constants of a key that quotes a message are operands. |

The reproducers failed before these changes and pass after them. The new unit tests were not run against the earlier code.
