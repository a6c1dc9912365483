# key-subclass-changes-partition

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, X1, X5
- **Trigger** A key extends `DoubleWritable`, serializes itself as a float, and inherits `hashCode`; three reducers. No fault.
- **Expected** The reference's part files: the partition is that of the mapper's object.
- **Got** Keys are in other part files.
- **Cause** `UnserializedFields.addType` stops at a library superclass, so the inherited `value` is never counted as lossy, and the deserialized copy is partitioned.
- **Same mistake elsewhere** Observed, with other groups and sums too: an `IntWritable` subclass whose `readFields` clamps, a `LongWritable` subclass whose `write` truncates to the day, and a key that extends `ArrayList`. `Text` subclasses were right. The class of lossy-key-field-changes-partition.
