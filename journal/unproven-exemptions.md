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

## What remains

None of these was built.

- The job's own parser may drop empty fields; see `own-parser-shifts-filter-operand` among the open bugs. Its conditional `add` looks like the handling of quotes, so a static rule would
  reject every such parser. The planner would have to run it on a made-up line with empty fields.
- The search knows no control dependence, as in `if (mode.equals("HIV")) prefix = "B20"`, where `HIV` meets no field. Following it would make an operand of every constant of an enclosing branch.
- Single characters, small numbers and bounds of ranges beside an unresolved column leave, since every parser compares those. The integers up to 5 are instructions without an operand to replace.
- A joined table's header, a label in a key, and a name of a column beside an unresolved field are exempt by their form.
- Values that a driver joins to under 10 characters, or changes, are encoded for this check.

## Changed tests

| Test | Change |
|---|---|
| `ReleasedValuesTest`, `ListedColumnsTest` | Deleted with their exemptions. `LabeledConstantsTest` requires that such constants stay inside, and keeps the cases of time zones. |
| `CodeCheckTest.TokenizingMapper` | Tokenizes its public field and not the line, where its setting would be an operand whatever the dictionary holds. |
| `CodeCheckTest.ObservingMapper` | Its key and value are exchanged, since the constants of a key that quotes a message are operands. |

The reproducers failed before these changes and pass after them. The new unit tests were not run against the earlier code.
