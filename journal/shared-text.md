# Sharing text work between jobs

[Rounds](text-rounds.md) have since replaced the dictionary and the results for a whole block.

## Problem

In a trusted-only wide night of 20,000 rows, the 32 tokenizing jobs took 76 s and the 33 regex jobs 14 s of 99 s of task
CPU time. The tokenizers cut the same notes in three ways, and then look each word up.

**Roofline.** A note has about 1,300 tokens. Three tokenizations at 20 ns a token, 32 passes at 3 ns and 33 searches at
2 µs would take about 270 µs a row. The result below is 4 to 5 times that.

## Method

All figures are from a shared 32-core AMD EPYC at a load of 20 to 55. The same code moved by up to 1.5 times between
runs, so differences under 15% mean nothing unless a pair ran on one core at once. Nothing was timed on an idle machine
or against Spark. The *loop* is a throwaway program that maps 5,000 wide rows with the 65 text jobs, block by block, in
one warm process.

## Changes, in order

| Change | Loop, µs a row |
|---|---|
| Before | 3,750 to 5,000 |
| Results shared within a block, tokens from one dictionary | 2,300 to 3,200 |
| Reading a note's tokens in one loop before the job does | tokenizers 2,600 to 2,050 |
| Key filters, the set without nodes and the byte builder (not timed apart) | tokenizers 2,050 to 1,250 or 1,600 |
| Vectorized probes in the regex prefilter | regex 470 to 180 or 260 |
| Functions that read constant tables | from 12 to under 1 for each later caller |
| A table for separators, and prefetched dictionary entries | 7 jobs, paired: 945 to 835 |
| After | 1,135 to 1,330, against 3,900 in the same minute |

A cold night on a local cluster (20,000 rows, 2 trusted workers on 4 cores, one run each, every output exact) went from
59 s to 37 s. Tokenizers went from 76 to 39 s of task CPU time, and regex jobs from 14 to 7 s. Other work landed between
the two runs. With 5 blocks for each worker, compilation and first touches of the heap hide much of the gain.

Jobs that run alone, on other text (licenses and documentation), in µs a row with decoding; both versions on one core at
once. These are the first seven mappers of `text.txt`, which are model-written.

| Mapper | Before | After |
|---|---|---|
| Stop words after `split("\\W+")` | 124 | 116 |
| Top term by `StringTokenizer` and `merge` | 120 | 138 |
| `replaceAll`, then bigrams | 171 | 167 |
| Stream of words | 118 | 111 |
| Own tokenizer and stemmer | 217 | 225 |
| Words by `[A-Za-z]+` (the search for runs was added after seeing this job) | 186 | 77 |
| Selective pattern | 36 | 31 |

So a tokenizer that runs alone gains nothing. The top term was 15% slower in two pairs, and the cause is not known.

## What failed

- **The first version made a real night slower** (84 s). The scheduler cut a block's jobs into tasks of 0.1 to 2 s, and
  each paid for the tokenization again, which kept the estimates high and the tasks small. Growing a task to 12 times its
  largest job within 2 s left the tokenizers at 62 s; 32 times within 10 s gave the 39 s above. Work that is taken back
  still comes in small tasks, because `PlacementTest` fails otherwise. The larger tasks also made `SchedulerFaultTest`
  find a skipped comparison of an untrusted worker's result, which was fixed.
- **Storing every result.** On 7 + 90 machines the two cohort tokenizers, which read disjoint rows, went from 62 to 112 s.
  `ReuseDetector` now stores only where a later job repeats arguments. That run was not repeated.
- **The guess of 3 ns for a shared token.** A block's dictionary has tens of thousands of strings and does not fit the
  second-level cache, while a fresh token is in the first. Cache misses are about 40% of what remains. Mapping a few rows
  with every job before the next rows would remove them and the stored results too; it was not built.
- Taking a builder's strings from the dictionary cost as much as it saved. An own loop for short `toLowerCase`, and an own
  split at one character for a job alone, were slower than the JDK's. All three were removed.
- Abandoning every `==` between equal strings broke `field == "literal"`. A result that holds a literal is not stored instead.

## Regex options

| Loop over 10 KB, four characters tested | ns |
|---|---|
| Unaligned words of a byte array (chosen) | 365 |
| Four shifted copies | 525 |
| Shifts of two word arrays | 760 |

The Vector API was not tried: it needs an incubator module in every process. A shared index was not needed once a search
took about 4 µs. Compact object headers showed about 10% in one unpaired run, and no flag was changed.
