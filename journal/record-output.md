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

## Independent test

The tester is a model. It compared about 100 ORC mappers with the real reader in process: kept and changed Writables, `hashCode` and `toString`, and 40 filters on withheld members.
It ran 150,000 random decimals and dates against Hive and Joda-Time, and 4,000 times near zone transitions for each of 38 pairs of zones. On a cluster it compared 26 jobs with the reference:
both APIs, files of two schemas, ORC and Avro keys with nulls, unions and declared orders, combiners, and reuse after a changed projection or output schema. Those were all equal.
Parquet's groups got 22 mappers in process, 13 of them with filters on withheld members.

| Find | Correction |
|---|---|
| After `ward.set(surname)` on a public field's `Text`, a constant compared with `ward` left. A member is no allocation, so the filter analysis lost each store into it. | Whatever the mapper stores in any member is an origin of every member. One allocation for each member would be more precise, but a name, a position and a list's element are aliases. |
| `DateWritable.get` differed on the days of a zone's transition, in Sydney for example: Hive takes the time of day from the clock. | The run is abandoned. |
| A repeated wall-clock time gave the later instant if the transition was longer than an hour. | The margin is the transition's length. |
| Two reads of one nested Parquet group were not `==`. | A group keeps its children. `Binary` does not: Parquet's dictionary decides its identity. |
| `Days.ZERO` failed with `NoSuchFieldError`, and `==` differed where Joda-Time shares an instance. | A constant keeps the real library, and the stand-ins share the same instances. |

A constant compared with the size of a withheld list leaves, like one compared with the length of a string. The two commits deleted or replaced no assertion.
