# key-subclass-changes-partition

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** With three reducers, a key that extends `DoubleWritable` and serializes itself as a float was in another
  part file than the reference's. Likewise for a clamping `IntWritable`, a truncating `LongWritable` and an `ArrayList`.
- **Cause:** `UnserializedFields` listed only the fields of job classes, so inherited state counted as lossless.
- **Fix:** `DeserializedState` counts all library state that the partitioner reads as lossy, except that of `Text`,
  `BytesWritable` and Hadoop's numbers when Hadoop's own methods serialize it.
- **Test:** `ShuffleCodeTest.partitionsCopiesOnlyByInheritedStateThatIsSerializedUnchanged`. Its `DoubleWritable`,
  `LongWritable` and `ArrayList` rows failed without the fix, its `Text` row passed, and its `IntWritable` row was added
  later.
- **Cost:** A partitioner that reads a `MapWritable` or an `ArrayWritable` keeps its job inside.
