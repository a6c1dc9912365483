# ORC, Parquet groups, and library objects as map output

A mapper of CSV that emitted `AvroKey` stayed inside after an analysis that took 58 s, and no job of `OrcInputFormat` or `ExampleInputFormat` got
columns. Reading follows [the stand-ins for records](record-stand-ins.md). The developer is a model.

## Map output

| Option | Verdict, on paper |
|---|---|
| Send and run the job's serializer | It reflects, and its schema would leave with every name. |
| Replace the output classes with Writables for the whole job | The comparator, the reducer and the output format need the real objects. |
| **Stand-ins that write the library's bytes** | The shuffle is unchanged and uses the real library. Late binding needs one more length prefix. |

A generated record that only the output has keeps its fields and gains a `write` method, so the analysis sees a setter that some rows skip, as it does for a Writable.
The first `OrcStruct` in a field counted as state, because the analysis took the result of `createValue` for a view; a call before a cast now has an exact class.

Hadoop partitions the mapper's object, and a block partitions a copy. Avro turns a `String` into a `Utf8`, which hashes bytes, so they agree only on ASCII. Carrying
the hash code with each key would cover the rest, but cannot be computed for a late-bound key outside. The partitioner restarts the job at the first other key.

## The real libraries are never analyzed

After a refusal, the plan by split still analyzed the mapper with the real Avro. In a test with no timeout, the run was stopped after 11 CPU-minutes in the analysis. The analyzer now sees no class
of Avro, ORC or Parquet, so a call into them is unproven at once.

## What the differential tests found

- `HiveDecimal.longValue` and `intValue` do not wrap as `BigDecimal`'s do: 5 of 36 seeds differed. The stand-in abandons the run on overflow.

## Joda-Time

On the warehouse night, the ORC jobs without heavy libraries still stayed inside: their helper class holds one Joda `LocalDate` in a static field. Its constructor fills static caches, which
the analysis refused in one job and timed out on in two. Dropping unread static fields would need the same proof, so the calendar dates got stand-ins over `java.time`. They apply only if they cover every call, since
a trap would otherwise take the place of a library that the job can declare.

## Parquet output

A warehouse job that wrote Parquet mapped outside and then started again by split: its committer reads the footers in a thread pool, and a job that starts threads gets a process of its own. That one pool now
runs its tasks on the calling thread.

## Search arguments

ORC applies one to row groups, not rows. Proving that a rejected row emits nothing would keep the output, but not the count of input records. That needs each file's row groups and
statistics at planning time, which the table does not record, so such a job keeps its own reader.
