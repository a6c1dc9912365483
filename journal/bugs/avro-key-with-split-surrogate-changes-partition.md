# avro-key-with-split-surrogate-changes-partition

- **Found by:** a tester (a model).
- **Showed as:** An `AvroKey` whose string ended in half of a surrogate pair went to another part file than on Hadoop.
- **Cause:** The test for ASCII read the serialized bytes, in which UTF-8 had replaced that character with `?`.
- **Fix:** A key with `?` is not partitioned by its copy. A test in the stand-in would have missed keys that are bound late.
- **Test:** `AvroOutputTest.onlyAnAsciiKeyIsPartitionedByItsCopy`.
- **Cost:** A job with several reducers and a real `?` in an Avro string key restarts by split.
