# Cost of the fixes

bfbe6e28 against 9f8b1f7d, run alternately on an idle 32-core AMD EPYC, without a warm-up:

```sh
bin/cordon bench night --profile wide --rows 140000 --placement auto --start-option=--pin-cores=0-31
bin/cordon bench night --profile clinic --rows 50000 --vocabulary DIRECTORY --placement auto --start-option=--pin-cores=0-31
```

| Night | Makespan, s | Ingest, s | Rows outside, % | Trusted CPU, s |
|---|---|---|---|---|
| Wide, before | 30.9, 23.8, 26.4 | 43.2, 39.4, 34.9 | 96.2, 95.8, 96.1 | 82, 65, 71 |
| Wide, after | 54.8, 44.4, 54.7 | 47.4, 35.9, 38.3 | 95.3, 95.3, 95.3 | 142, 113, 146 |
| Clinic, before | 40.9, 35.7 | 24.8, 21.9 | 83.1, 83.1 | 110, 97 |
| Clinic, after | 54.4, 54.3 | 26.7, 24.6 | 78.4, 78.8 | 147, 146 |

The median makespan is 2.07 times as long on the wide night, and 1.42 times on the clinic night. All ten runs were exact.
The first clinic run of each commit exceeded a timeout of 160 s and is left out. These nights are short and cold, so fixed
costs may inflate the ratios.

Nothing was profiled. On the wide night, withheld notes rose from 5.4% to 7.8%, mostly for values of their own record. On
the clinic night, `quality` mapped 90.6% of its rows outside instead of 98.4%, and `finance` combined 38 stages instead of 40.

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
