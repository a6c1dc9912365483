# The speed of labeling

The developer is a model. [The ingest pipeline](ingest-pipeline.md) has the earlier attempts, which used wide CSV with invented notes.

## Problem

The goal is 50 MB/s of decoded data for each trusted core, or 20 ms/MB. A program ran each step on one thread with the workers' JVM options, under
async-profiler, on the warehouse (20,000 encounters, real vocabulary), the clinic and the wide table. A table's files were converted one by one and then labeled as one.
Times are the thread's CPU time in ms/MB, the best of 3 passes. The 32-core machine had a load average of 15 to 140, so single figures vary by 30% and more.

The profile of wide CSV gives the roofline: zstd 4, tokenizing 2, one or two probes for each word 3, parsing 1.5 and, from earlier runs, SHA-256 1 and three replicas 2.5 to 4.
That is 14 to 16 ms/MB. A typed file is also decoded twice, at 8 ms/MB or more each time, so **it cannot reach the goal while both passes decode it**.

Realistic data was far from that. Labeling took 380 ms/MB for lists of numbers, and 1,300 for real notes that leave. The first profile missed the notes: with the census
surnames labeled, nearly every note matches (`her`, `will`) before it is decoded. Only a dictionary of the notes' own table showed it.

## Changes

Each was added in turn, in one run each.

| Change | Own gain, in ms/MB of labeling |
|---|---|
| A scan of the separators between digits precedes the patterns of dates and decimals | Vitals 378 to 28; medication orders 129 to 36. Much of that cost had come with the rule for trailing zeros. |
| The spellings of a short text are derived once in a batch | Diagnoses 92 to 58, and collecting them 117 to 63 |
| The test for an ID in a possible header stops at the first one | Within the noise |
| Typographic punctuation becomes spaces without Unicode folding | Notes that match early 23 to 11, measured only together with all other changes |
| Words of plain ASCII are cut without a pattern; ASCII is classified by comparisons | Within the noise |
| A test for two adjacent characters precedes the patterns of three code pages | Notes that leave 1,380 to 440. One bullet had sent a note through all three. |
| The same for the other notations; policy patterns and dates are tried only where they can start | Notes that leave 440 to 99 |
| A cached field keeps the keys of the own values that it met, and is searched again only for a subject that has one | Clinic encounters 64 to 44, and most other tables 10 to 25%; none for wide rows and notes |
| One Unicode folding for all patterns; further separators without a pattern | Within the noise |

The first scan took the colons of a time for a date's separators, and made tables with timestamps three times slower. It also showed that the rule for trailing zeros read
`1012,790` in a list and `09:30:15.120` as decimals, which it no longer does. That is the only intended change of behavior. A checksum of all entries, labels and blocks of 15 tables was the same before and after,
as were the 24,576 verdicts of [the comparison of notations](labels-without-parsers.md#names-within-prose-and-further-spellings).

## Result

MB/s for reading twice (three times for wide rows), collecting, labeling and encoding, in three alternating runs. Hashing, transport and replication are not included.

| Table | Before | After |
|---|---|---|
| Wide CSV | 27, 29, 33 | 32, 32, 33 |
| Charges, TSV | 23, 20, 18 | 19, 22, 19 |
| Patients, TSV | 3.8, 5.7, 5.3 | 5.3, 5.1, 4.4 |
| Encounters, Parquet | 8.9, 8.7, 7.7 | 6.4, 11.5, 7.4 |
| Vitals, Parquet | 2.3, 2.5, 2.1 | 9.6, 8.8, 9.1 |
| Claims, ORC | 5.1, 5.2, 4.0 | 4.8, 4.8, 4.4 |
| Medication orders, Avro | 6.0, 6.4, 6.2 | 9.6, 12.4, 9.0 |
| Notes that match early, Avro | 18, 21, 13 | 27, 27, 23 |
| Notes that leave, Avro | Under 1 (one run) | 10.5, 6.4, 7.4 |
| Observations, nested JSON Lines | Not measured | 8.3, 7.4, 7.9 |

**The goal is missed on every format.** Flat tables gained nothing that exceeds the noise. What remains:

- The typed files have 35 to 150 KB, and reading them takes 8 to 80 ms/MB. A quarter of that binds the schema, and for ORC a fifth allocates buffers. Larger files were not measured.
- JSON Lines is parsed three times at about 9 ms/MB, and its first 1,000 lines twice more for each opening.
- Labeling is flat: tokenizing, hashing and the filter's loads have 10 to 15% each.

## A long list

`OwnValues` compared each token with every own value of its record: 8 s for two lists of 20,000 numbers. `PrefixIndex` sorts the values and narrows them byte by byte, and takes 0.16 s, and 0.25 s for 40,000.

## A small daily load

One partition of one table costs the client 2.4 to 3.9 CPU-seconds, whatever its size. Of its samples, 40% are the JIT compiler and 12% class loading.
`-XX:TieredStopAtLevel=1 -Xmn96m`, which helps the other short commands, gave 4.4 and 4.8 against 3.8 and 3.9, and was not adopted. One command for all tables of a day would pay that cost once. It was not built.
