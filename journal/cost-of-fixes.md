# Cost of the fixes

bfbe6e28 against c0fb469b, run alternately on an idle 32-core AMD EPYC, without a warm-up:

```sh
bin/cordon bench night --profile wide --rows 140000 --placement auto --start-option=--pin-cores=0-31
bin/cordon bench night --profile clinic --rows 50000 --vocabulary DIRECTORY --placement auto --start-option=--pin-cores=0-31
```

| Night | Makespan, s | Ingest, s |
|---|---|---|
| Wide, before | 24.1, 27.5, 24.5 | 35.5, 33.7, 30.8 |
| Wide, after | 46.3, 47.0, 44.3 | 36.8, 38.3, 36.2 |
| Clinic, before | 40.2, 41.1, 39.8 | 29.0, 26.3, 24.6 |
| Clinic, after | 56.7, 56.2, 55.5 | 33.4, 32.2, 31.1 |

The median makespan is 1.89 times as long on the wide night, and 1.40 times on the clinic night. Ingest takes 1.09 and 1.22
times as long. All twelve nights were exact. They are short and cold, so fixed costs may inflate the ratios. Nothing was profiled.

The wide night was measured again on 910beb94, in the same way. Its makespans were 51.8, 52.3 and 49.5 s against 30.2, 25.9 and
28.9 s, or 1.79 times as long. Ingest took 37.4, 39.6 and 40.1 s against 36.3, 31.5 and 34.7 s, or 1.14 times. All six nights were exact.

Where rows ran was recorded on 9f8b1f7d, with the same commands. The share mapped outside fell from 96.1% to 95.3% on the
wide night, and from 83.1% to 78.6% on the clinic night. Withheld notes of the wide night rose from 5.4% to 7.8%, mostly for values
of their own record. On the clinic night, `quality` mapped 90.6% of its rows outside instead of 98.4%, and `finance` combined 38
stages instead of 40.

## The clinic night since bbf7751b

150,000 rows, three alternating runs of each commit on an otherwise idle machine. All nights were exact.

| Commit | Makespan, s | Trusted CPU, s |
|---|---|---|
| bbf7751b | 77.7, 76.0, 87.5 | 206, 199, 226 |
| f63af44a | 78.1, 96.2, 72.7 | 208, 242, 186 |

The runs of 87.5 and 96.2 s waited for the host's CPU. f63af44a precedes the stricter [code check](unproven-exemptions.md). With that check, measured in the same way:

| Commit | Makespan, s | Trusted CPU, s | Rows mapped outside: finance, quality, research |
|---|---|---|---|
| bbf7751b | 71.2, 74.1, 75.7 | 185, 193, 201 | 83.0%, 90.1%, 68.9% |
| eb1d5964 | 75.4, 78.5, 76.1 | 195, 203, 193 | 78.1%, 90.1%, 0% |

The median is 1.03 times as long. The research team's jobs now stay inside, for the word `bmi` in a header constant. This night is
small, so it does not show what that costs when the trusted pool is the bottleneck.

### With the speed work and the fixes of reloads

200,000 rows, three alternating cold nights of each commit. The warm nights ran once. All 20 nights were exact.

| Commit | Makespan, s | Trusted CPU, s | Ingest, s | Warm `trusted`, `auto`, s | Wait for the host's CPU, s |
|---|---|---|---|---|---|
| bbf7751b | 80.1, 80.8, 86.6 | 206, 210, 227 | 50.5, 49.2, 50.4 | 47.3, 37.6 | 1, 9, 7 |
| b5910177 | 81.5, 79.8, 78.1 | 207, 196, 198 | 54.2, 55.8, 50.9 | 48.8, 43.3 | 8, 12, 2 |
| 57504d1b | 87.9, 119.5, 107.7 | 222, 334, 288 | 59.3, 60.2, 77.7 | 53.3, 42.5 | 11, 77, 153 |
| dba10cdf | 101.6, 114.7, 79.6 | 254, 326, 232 | 54.8, 69.8, 53.3 | 74.1, 61.6 | 243, 105, 101 |

The second pair ran on a contended host, and shows neither a gain nor a loss. The compiler's options changed between b5910177 and dba10cdf, and a loss in warm nights is not excluded.
No reload was timed.

## Labeling

A tester timed one `ingest --dry-run` of each input on an overloaded machine, in CPU seconds, before and after the rules for
lost letters, recased text and lists.

| Input | fc11e430 | 6ce4f7dd |
|---|---|---|
| ASCII notes | 3.5 | 3.9 |
| Notes with one `?` | 3.9 | 11.3 |
| Spanish notes | 7.4 | 20.5 |
| Notes with one typographic apostrophe | 6.0 | 24.9 |
| Sensitive lists of 384 numbers | 10.4 | 34.7 |
