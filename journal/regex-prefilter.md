# Skipping positions in regular expression searches

**Problem.** The JDK tries a pattern at every position: 155 to 190 µs for a 10 KB note, on average over the
benchmark's 33 regex runs.

**Chosen.** A shift-or scan for up to 8 characters of the pattern's rarest part, a walk back over what may precede it,
and the JDK's `lookingAt` at each remaining position. `Matcher` is replaced by a wrapper, because `region` and
`find(int)` change state that jobs can see; a call that could see it repeats the searches on the JDK first. A DFA was not
built, since every worker would pay for its construction. An index shared between jobs was not built either: one
job maps a whole block before the next, so it would have to hold every note of the block.

**Measured** (a loaded, shared AMD EPYC; best of 3 passes over 800 notes, one run; the JDK's own times moved by up to 2
times between runs).

| µs for each note | JDK | Prefiltered |
|---|---|---|
| Benchmark patterns, mean (worst: 4.2 times) | 189 | 16.9 |
| The same on 80 characters | 1.26 | 0.18 |
| `\w*itis\b` | 678 | 25 |
| 30 keywords | 487 | 27 |
| Negation window | 224 | 43 |
| `\d{3}-\d{2}-\d{4}` | 126 | 20 |
| Case-sensitive literal | 16 | 11 |
| `\w+` (no prefilter; 111 and 143 in another run) | 83 | 144 |
| `split("\\s+")` | 173 | 81 |
| `replaceAll("[^a-zA-Z ]", "")` | 225 | 45 |

[shared-text.md](shared-text.md) adds vectorized probes before this scan.

**What failed.**
- Scanning a `getBytes` copy took 8 µs at best against 11 µs for `charAt`, but about 50 µs for the first 18 patterns, and
  28 µs on average. The likely cause is first touches of heap pages for the copies; it was not confirmed.
- Generated patterns found that `^` inside a lookbehind moves the start that `lookingAt` reports. Those are not filtered.
