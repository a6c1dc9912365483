# null-marker-in-key-changes-partition

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A key that writes a marker for null went to another part file.
- **Cause** `LosslessFields` ignored null tests and the helpers of `readFields`.
- **Fix** It pairs the leading statements of `write` and `readFields` against a list, and drops a field that the rest of `readFields` may change.
- **Test** `ShuffleCodeTest.partitionsCopiesOnlyByFieldsThatAreSerializedUnchanged`.
- **Cost** With several reducers, a job that partitions by an optional field maps by split, inside.
