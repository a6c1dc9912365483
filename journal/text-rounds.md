# Mapping text jobs in rounds

## Problem

A profile of the wide night (750,000 rows, 2 + 26 pinned cores of an idle machine, 4835afc, 94 s) showed both pools
busy with tokens. A trusted worker's task thread had 68 s, of which deferred notes took 31 and the cohort jobs 12.5. An
untrusted worker's had 61 s, nearly all text. Each job walked a whole block's shared tokens after the previous one, so
the largest leaves were cache misses: `String.length` 8.6 s and `String.equals` 4.6 s.

## Options

| Option | Outcome |
|---|---|
| Results for a whole block, tokens as codes of a dictionary ([before](shared-text.md); 4835afc) | 378 s of untrusted task time, and 12 to 15 s of collection on each worker |
| **Rounds of a few rows, plain tokens** (2f415ba) | 276 s, and 1 s of collection. The dictionary, its prefetching and the reuse detector are gone. |
| Coroutines instead of resumable passes | Not built: `Continuation` is internal to the JDK. |

Those are single exact runs of 250,000 rows on 2 + 3 pinned cores of a busy machine, with `--placement untrusted`.
Pre-touched heaps landed between them, so they share the gain, most of all in collection.

Each turn runs inside its job's own attempt, so timeouts, cancellation and logs keep their owner. That costs about 3% of
the task thread at one row a round. The differential mapping tests now pause every pass at random rows.

## Smaller changes

A throwaway loop timed the first three on the benchmark's tokens, beside the JDK's calls, on one core of a busy machine. The
others were not timed alone; their figures are their shares of the profile that led to them.

| Change | Gain, or share before |
|---|---|
| Key filters sample three characters and the length, and need no hash code | 30 to 8 ns a token; the hash code alone takes 18 |
| `equals` tests the length and the first character in one branch | 6.5 to 4.4 ns for three calls |
| `indexOf` on a short string scans it without a branch | 88 to 74 ns to count a word's syllables |
| Jobs with equal patterns share the prefilter's anchors | 2% of trusted task time |
| Residues reuse their zstd contexts | 1.4% of trusted task time |
| A new worker's first results are compared with the rewritten classes, which rebuilds no lines | 3.4 s on each trusted worker, then under 0.5 s |
| Untrusted tasks keep up to 1 s of work while the trusted pool is behind | The night ended with 250 to 450 tiny results |

## Wrong guesses and failures

- **The estimate was 670 µs a row; the result is 1,100 to 1,600.** Once the misses were gone, each visit of a token still cost
  30 ns: the jobs' own branches on word lengths are unpredictable, and a core of this machine is about 1.5 times as slow
  when all 32 are busy. That also favors trusted-only nights, which leave 26 cores idle.
- In that loop, any pass over a new word's characters cost 18 ns or more, so three ideas lost and were removed: a table for
  `toLowerCase` (29 ns or more against 27), sharing it between three jobs (78 against 49), and a hash table of a word function's
  results (150 against 88).
- **Holding a run's first jobs back until the others are planned** should spare about 150 blocks a second task. In the
  simulation it made a failover cost 16 s, or, without waiting for measurements, a small job wait behind full-size first
  tasks. It was dropped without a real run.
