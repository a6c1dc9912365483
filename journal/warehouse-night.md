# The warehouse night

## The problem

The wide, narrow and clinic nights read CSV and flat JSON Lines, and call little library code. A warehouse has columnar and nested
files, and its jobs spend their time in libraries. No figure said what Cordon does with those.

The data, the jobs and their labels are **frozen at 3646a0ad**. One model wrote them in three teams' styles, from the benchmark's definition,
the interface and the matching rules. It had read the benchmark harness, with the clinic night's table definitions, allowed words and the first three lines of its
finance runs, but no engine module, no documentation and no other job's source. The labels are model-labelled. The jobs had run only on Hadoop before that commit.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Oracle | Hadoop 3.5's unshaded jars, with the job's jar after them, in one JVM for each run | The drivers call `System.exit`, and a task's JVM has that order. One warm JVM would hide Hadoop's fixed cost, so the map threads are reported apart. |
| Partitions | 100 days in `dt=` directories | One further day is then 1%. Small sizes have small files, so costs for each file weigh more than in a real warehouse. |
| Sqoop text | With a header line | Sqoop writes none. The interface's definition gives a `tsv` policy no other way to name the columns, and the author had not seen `header: false`. |
| Sketches | stream-lib's HyperLogLog | Its merge does not depend on order. DataSketches was not tried. |
| Eligible work | Weighed by Hadoop's map CPU time | Trusted-only time would mostly weigh a release's own cost for each split. |

What failed:

- The first 35 classes, one run each at 200,000 encounters, spent about 40% of their map time in libraries, since each run pays about 3 s for 100 sort
  buffers. A curve fit and a simulation on public columns were added before the freeze. The share still depends on the size: quote it at 600,000 encounters or more.
- Comparing Parquet's `_metadata` by its bytes reported a wrong answer in two of three nights, while the records were equal. The likely cause is the
  hash order of each column's encodings. The summary files are now compared by schema and row counts.
- A day's load once measured -223 s, as the difference of two totals for the pool. Presumably a process had ended between them. CPU time is now counted for each process.
- Without `--vocabulary`, invented diagnosis codes equal some facility IDs and charge codes, so 6.6% of `facility_id` is withheld. The real vocabulary has no such
  collision. This was found after the freeze, and stays.

## Measurements

600,000 encounters (1.3 GB), seed 1, the real vocabulary, JDK 25. Each figure is one run. The machine has 32 cores and was heavily shared: its load average
was 24 to 484, and about 240 during Hadoop's runs and 170 during Cordon's. So only CPU time is given, and ratios under 1.5 are ties.

**Hadoop**, by `bench night --profile warehouse`, six jobs at once. Libraries take **58%** of the map CPU time, and the formats' readers 18%. The shares come from
stack samples every 10 ms, at safepoints. 67% of the map CPU time is eligible.

| CPU seconds | Runs | JVMs | Map threads | Libraries | Formats |
|---|---|---|---|---|---|
| Eligible, with libraries | 33 | 1,629 | 751 | 485 | 108 |
| Eligible, plain | 27 | 891 | 187 | 1 | 88 |
| Not eligible | 7 | 213 | 56 | 22 | 5 |
| Notes | 7 | 620 | 397 | 305 | 44 |
| All | 74 | 3,354 | 1,390 | 813 | 245 |

**c18c3ae8**, with two trusted workers and one untrusted, three threads each, 58 Mbit/s, `auto` and `--no-reuse`. A script gave the harness's commands in two batches with six
drivers at once, so that an unfinished night would still give figures. Time ran out after **66 of the 74 runs**, which cover all 37 classes. All their 148 output files equal Hadoop's.

| CPU seconds, by input | Runs | Hadoop's JVMs | Hadoop's map threads | Cordon's trusted tasks |
|---|---|---|---|---|
| Parquet | 16 | 769 | 326 | 1,780 |
| Avro | 17 | 1,139 | 631 | 1,542 |
| ORC | 13 | 417 | 113 | 584 |
| Sqoop text | 12 | 384 | 136 | 197 |
| JSON Lines | 5 | 181 | 57 | 65 |
| Joins | 3 | 158 | 41 | 172 |
| All | 66 | 3,048 | 1,304 | 4,340 |

- **No row ran outside**: 0% of the eligible work. In the first 46 runs, the most frequent reasons were that the analysis needed too much time or memory (19 stages), and that the input format reads
  whole splits (at least 21). 17 stages ran in a process of their own, because their code calls `File.createTempFile`.
- The first batch, one run of each class, took 3,138 s in all trusted processes and the client, against 1,703 s for Hadoop's JVMs.
- `ingest` refuses five of the eight partitioned tables: ORC, both Avro tables, nested Parquet and nested JSON. The load took 475 s of trusted CPU time.
- At 5,000 encounters, one Parquet job took 157 to 223 s for its 100 small files, against 26 s on Hadoop. So that cost is for each file or task, and not for each row.
- The next day was measured only at 5,000 invented encounters and with five runs. It reused no row, equalled Hadoop, and took 361 s of trusted CPU time, against 552 s for the night
  before it. Its load's figure is the invalid one above.

## With stand-ins for the formats' readers

cb5b5bf7, 20,000 encounters, the real vocabulary, two trusted and two untrusted workers of two threads, `--placement untrusted`, no approval and no declaration. One run,
at a load average of 20 to 100. At this size libraries take only 11% of Hadoop's map time, and costs for each file dominate. All 74 runs succeeded, and all 167 output files equal Hadoop's.

| Class | Stages | Rows outside | Trusted tasks, CPU-seconds |
|---|---|---|---|
| Eligible, with libraries | 34 | 29% | 539 |
| Eligible, plain | 29 | 83% | 80 |
| Not eligible | 7 | 17% | 67 |
| Notes | 7 | 0% | 135 |

The rows of 60% of the eligible map time ran outside. All trusted processes took 1,529 s, against 1,502 s for Hadoop's JVMs, so 710 s are in no task's report.
Seventeen jobs ran unmodified because their analysis timed out. Jobs that keep Parquet's own reader took 50 to 57 s against Hadoop's 18 to 19, and those that keep ORC's up to 49 s against 20.
