# Nested JSON Lines

The developer is a model. Ingest called valid FHIR malformed, or refused a policy with dotted paths, so the warehouse night's `observations` table and its seven runs
stayed inside.

## Where the nesting lives

| Option | Verdict, on paper |
|---|---|
| A [typed table](typed-tables.md) | JSON has no schema: one path is an object in one record and an array in the next. A line mapper's offsets and deferred rows also need the file's own bytes. |
| One column for each leaf of the first records | The column count would depend on the keys of withheld maps, and a job that iterates over a public object would need all of them in order. |
| Each top-level member whole, withheld if any value below it is | `subject.reference` could not be late-bound, so no per-patient job would leave. |
| **A column for each path of the policy, which holds the value as written** | The block format and the labeler are unchanged. The real Jackson parses a public value, so its nodes are exact by construction. |

A member above a listed path is a structure column, under the rule of typed tables: it is withheld if all values below it are. Below an array a field has one entry for each
object of its parent. The cost is that a mapper parses the whole of a public object to read one member of it.

## Member names

A name within a labeled object is a labeled key, and so an own value. FHIR has `reference` in the sensitive `subject` and in the public `performer`, so that rule would withhold
every `performer`. Never comparing names in lower case was rejected, since two maps may both be keyed by a surname. A name is exempt only if the policy lists it, or if 8 subjects
have it where the owner lets it leave.

## The default class

Letting `default: public` cover nested values was the first plan. An envelope such as `{"data": {...}}` would then have released a whole record, with its sensitive members.

## Bound objects

Of the four job classes that read the table, two bind nested classes, one of them through an `ObjectReader`, and one parses the line's bytes. All three forms are replaced for the untrusted
pool only. `nested.txt` compares each form with the real libraries on records whose members are absent, renamed or of another type.

On seven days of the table, two of the four classes mapped over 99% of their rows outside at once, and one, which is not eligible, stays inside. The last stayed inside
until a further change, because the index in `at("/code/coding/0/code")` counted as a possible operand of a filter.

## Independent test

The tester is a model. It put canaries in nested values and names, and compared eleven mappers with the real libraries on 80 seeded tables of irregular records, which showed no difference. Twelve tests
on a sensitive object kept their operands inside. After the fixes, 960 random values below withheld paths changed no sanitized block. It found these leaks, each now a row of `NestedJsonTest` or `FileFormatTest`:

| Leak | Rule |
|---|---|
| A policy of the last release let the values nested in a public member leave. | Only a policy that names a nested path classifies nested values. An upgrade step alone would have leaked under an unchanged policy. |
| A name that the first records added as a column was exempt as a labeled key, and a labeled record could add one. | Only listed names are exempt, and only unlabeled members add columns. |
| Member names left past a domain. | They count as values of the field. |
| `default: public` reached a nested path that only `subject` or `match_words` named. | A nested member needs a listed path. |
| A nested label whose name had other punctuation was ignored. | The record is malformed, as at the top. |
| A name with a period spelled a path below a sensitive one, or took the policy's path from a nested member. | Both values are labeled. |

As second reader: the changed row of `FileFormatTest` hid the first leak, and is restored. The deleted row of `BlockTest` has a replacement that is as strict; its block is no longer irregular.

## A public member without a nested path

The tester kept nested values inside unless the policy named a nested path, so that a policy of the third release released nothing new. That made one
member's class depend on an unrelated line of the policy, and a FHIR policy that lists only whole members (`class: public`) offloaded no row. The rule is again that a
class applies to everything below its node, as in the typed formats. The changelog has the upgrade step. The one test row that required the other rule is removed.
