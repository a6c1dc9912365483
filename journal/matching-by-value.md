# Matching numbers, dates and names by value

The developer and the testers named here are models.

## Problem

Six leaks needed only ordinary data: a record number with other zeros, a phone number without its country code, a date with two spaces or a weekday,
and a name with the surname first. A labeled value matched only whole and in its order, and each earlier fix had added one spelling.
One word of a patient's name left in that patient's own note, unless the policy had `match_words`.

## Numbers

| Option | Verdict |
|---|---|
| Make the digits of every ID a value | Rejected by arithmetic. Matching ignores punctuation and encounter IDs are dense, so a billion IDs such as `E0000731942` would match every public amount from 1000.00 on, and every date. |
| The last 9 digits of each long number | Misses national numbers of 8 digits, and `020 7946 0018` in a public field |
| **A grouped number gives further values; an unbroken one gives its digits under a key of their own** | A grouped number is not dense. The key is probed only for a whole token or a long grouped number. |

Country codes are a prefix code, so one expression finds their length. The test's phone numbers come from libphonenumber, which the product does not need.

## Dates

The text is normalized before the existing expression reads it. The first version searched every note with a date and a colon for a time before a year, which doubled the time
to label such notes (1.2 to 2.6 s for 3,000). A test for a month before the colon left 1.1 to 1.6 s.

## Names

Permutations as further values cannot match a middle name that only the copy has. Each word of a name is an own value, so the search meets it anyway, and it then probes one
key for each two such words that are adjacent. Text without those words costs no further probe.

No form tells a name from `Chronic Kidney Disease`, whose words therefore count in its subject's fields too. Two corrections came from measuring: codes such as `AS-REF` raised the wide
notes from 7.6% to 8.7%, and the inner pairs of headings in labeled prose matched phrases such as "congestive heart".

## Values that had been limits

The share of 37 whole notes of ACI-Bench, of other subjects, that is withheld. Names are drawn from the census by frequency. The labeled notes are the other 50, without line breaks.

| Labeled | Before | Widest rule | **Chosen** |
|---|---|---|---|
| 1,000 full names in one column | 0% | 92%: every word everywhere, as with two columns | 16%: pairs, and a word after a title |
| 100,000 full names | 16% | 100% | 30% |
| 50 notes in a `sensitive` column | 27% | 95%: every capitalized word within a sentence | 54%: a name after a title, a relation or a verb of contact |
| 50 notes of a `scan` column | 3% | 95% | 19% |
| The 101 surnames of two letters | 0% | 67% of the paragraphs have one as a word | 0%: after a title, or beside the given name |

The chosen rules lose over five points here. With 100,000 names and with the labeled `scan` notes, all of their new matches are names: the notes' patients have common surnames, as in "Mr. Walker". With the `sensitive` notes,
about half of the new matches are pairs from headings, such as "Hypertension. Medical". No more exact rule was found for those.

- **A value that its `public` column also holds unlabeled.** Ending that exemption raised the wide table's withheld fields from 1.6% to 47%, and the unlabeled copy shows the value anyway. A full name or a long number now keeps its label
  in all `scan` fields, which changed no share. Doing so for every code added 35% to the wide dictionary, and withheld notes for naming a ward. A key that most subjects share keeps its exemption; [labeling it](labels-without-parsers.md) withheld all notes.
- **One labeled letter or digit in a `public` field of its record.** A column of few values shows the value by the fields that are missing, so withholding it protects nothing.
- **A short value without a `subject`.** Nothing then links two records, so only the rule for all subjects could apply, at the price above.
- **A short code in a fixed-width line** now matches in its own record. Elsewhere it is a prefix of other codes and IDs.
- **A local midnight in another subject's record** stays no match, since one column of appointments would label every date.

## Cost

The mean withheld share of the `public` and `scan` columns, with one dictionary for all tables, and each column that changed:

| Data | Before | After | Columns |
|---|---|---|---|
| Synthea's sample, 53 columns | 0.14% | 0.15% | `notes` 0.5 to 0.8% |
| Synthea with 1,051 patients, 22 | 0.29% | 0.33% | `description` 0.9 to 1.5%; `organization` and `encounter` 0.2 to 0.3% |
| Clinic, 30,000 encounters, 87 | 2.83% | 2.83% | `race` 0.8 to 1.0% |
| The same with the real vocabulary | 2.82% | 2.82% | None |
| Wide, 20,000 rows, 194 | 1.62% | 1.62% | None |

On a cluster, the warehouse's load of 4,000 encounters reported the same shares for its nine columns above 1%; its night was not run. Each class of jobs mapped the same share of rows outside
before and after in the clinic night (10,000 encounters) and the wide night (5,000 rows), and every output equaled the reference.

CPU seconds of one thread on an overloaded machine, in the third repetition within one process; three runs for the clinic, and one for the wide table. The clinic's total rose by 17 to 22%.

| | Collecting, before | After | Labeling, before | After | Entries, before | After |
|---|---|---|---|---|---|---|
| Clinic | 2.3 to 2.8 | 3.2 to 3.7 | 3.5 to 3.9 | 3.9 to 4.1 | 695,216 | 1,128,756 |
| Wide | 2.5 | 2.9 | 7.1 | 6.1 | 14,417 | 16,144 |

**The clinic's dictionary has 62% more entries.** An ID with letters has two more: its digits, and its digits within its subject. The second serves only that subject's other records, and is the one to drop if memory runs short.
These sizes are too small to show chance matches with dense IDs. At the target's size, most unbroken numbers of 6 to 9 digits in a note will equal the digits of some ID.

## Replaced tests

`MatchingTest` and `ExcludedValueTest` used `Mr Wu` or `Mrs Drevany` as text that leaves for another subject; they now use the name without a title. One row of `SpellingTest` now withholds a word of
`Self-Pay` from its subject, and `DomainTest` expects a refusal for a first record that could be a header.
