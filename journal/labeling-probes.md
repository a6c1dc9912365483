# Labeling with fewer probes and patterns

The developer is a model. [The speed of labeling](labeling-speed.md) has the earlier attempts.

## Problem

In [the large run](full-size-table.md), labeling was 74% of the sanitizing pass. Twice the rate of ingest needs it three to four times as fast, with the same fields withheld.
**It is now 1.7 times as fast on wide CSV, so that goal is missed.**

A program loaded several builds into one JVM and ran them in turn on each batch, on one thread, with the workers' limits for inlining and the default compiler thresholds. Figures are
the thread's CPU time in ms/MB, the mean of the last three of six passes (two of four outside the wide table). The machine's load average was 60 to 160 on 32 cores, and the same code took half as long when it was quieter, so only ratios count.

The wide dictionary has 7.6 million entries: 1.4 million patients, and the starts of 45,000 labeled notes. **The notes matter more than the size.** Each has markers for its first 6, 12, 24, ... bytes,
and together they mark the first words of most sentences, so most tokens of any other note are probed for three prefixes, not one. Without them the first step below looked like a gain of 1.8, and with them it was 1.3.

## Result

| Wide CSV | bbf7751b | 57504d1b | First step | Now |
|---|---|---|---|---|
| Collecting values | 8.0 | 9.2 | 6.4 | 6.1 |
| Comparing public values | 3.1 | 3.2 | 2.7 | 2.5 |
| Labeling, and its slowest pass | 40.9, 44.0 | 43.6, 46.2 | 33.9, 35.0 | 25.1, 26.3 |
| Encoding | 10.2 | 10.1 | 9.5 | 9.5 |
| A search for later labels, without its index | 25.3 | 26.0 | 25.5 | 23.0 |

| Other data, with its own dictionary | Labeling: 57504d1b | Now | Collecting: 57504d1b | Now |
|---|---|---|---|---|
| Narrow CSV | 59 | 54 | | |
| Clinic, seven tables | 79 | 65 | 73 | 63 |
| Warehouse: TSV, Parquet, ORC, Avro and JSON, after decoding | 88 | 56 | 42 | 29 |
| Synthea | 96 | 77 | 63 | 46 |
| Sentences of real notes, as they are | 165 | 74 | | |
| The same in ASCII | 89 | 48 | | |
| With one typographic apostrophe | 141 | 67 | | |
| With one question mark | 217 | 71 | | |
| With Spanish accents | 694 | 116 | | |

The clinic's encounters, lab results and medications gained nothing. Their profile is flat: the spellings of three labeled values in each short row, and a lookup for the subject of each field that is someone's own value.

## Changes

The own gain is wide labeling without that change alone, against 24.4 with all.

| Change | Own gain |
|---|---|
| `MarkedTokens`: a mask of the lengths at which a value may end gives the probes of all marked tokens without a branch on a word's length. Only a token that passes is searched as before. | 33.4 |
| `SearchCache`: a worker keeps both caches between the batches of one dictionary, up to 7 MB for each core | 27.2 |
| `AbsentPrefixes`: a cache of the first round of probes, by six bytes and the token ends among them | 26.7 |
| The slots of a record's cached fields are loaded together | 26.1, against 23.6 in another run |
| `TokenBuffer` derives tokens from masks of 64 characters and lists the numbers, so the rules for numbers skip prose; the filter of own values has three bytes and a length; fields end by a cheaper test | Not timed alone |
| One pass finds which rules for characters outside ASCII can apply; letters are folded by a table and masked without a pattern; dates, words, names and phone numbers are tested before or without their patterns | Most of the gain on real notes; not timed alone |

The search for later labels has neither cache, since its index must see every key that a row depends on.

| Not adopted | Why |
|---|---|
| A tokenizer with one loop for short fields | 65.8 against 65.2 on the clinic |
| One loop that computes a token's key, loads its slot and compacts the list | 23.8 against 22.4 for three loops |
| Trying a policy's pattern only after a suitable character | It would change which searches exceed their budget of reads, and so are withheld. About 2% by the profile. |

## What stands in the way

More than half of wide labeling is still the matcher, and a quarter is the loads of the dictionary's filter alone. A marker does not say which lengths its values have, so each marked token needs a probe
for every word end up to the next prefix. Those keys span several words and hardly repeat, so no cache holds them. Markers with a few bits for those lengths should remove most of them, but change the dictionary's format; that was not built.
Encoding is mostly zstd, and collecting parses a batch twice.

## Checks

The entries and labels equal those of 57504d1b on all data above, and so do the blocks of the wide, warehouse and Synthea tables. Seeded random text was built from the literals of the matching tests and from real notes, with
mutations. The tokens, spellings and origins of 104,000 texts are equal, and so are the entries, labels, blocks, later searches and code checks of 2,000 tables. Only the last 4,000 texts were compared after the second step.

That comparison found two faults. One was [an old crash](bugs/name-word-without-letters-fails-ingest.md). The other was new, and **the first seeded test of the cache had passed with it**: the key of `AbsentPrefixes` was the same
for `Jonese s` and `Joneses`, so the first hid the plural in the second. The test now covers every text of eight characters over a small alphabet. Reading the filters found [a third](bugs/repeated-field-skips-own-long-number.md).

`SearchPrefilterTest`, `TextPrefilterTest`, `ByteSearchTest` and `SanitizedBlockTest` compare each fast path with its rule. Each of their new tests failed with a fault put into its path.
