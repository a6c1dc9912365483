# combiner-skips-stateful-library-readfields

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** The first `MapWritable` of each key had another order, and `Text.getBytes` other stale bytes.
- **Cause** Every library `readFields` was modeled as replacing its whole object.
- **Fix** Only those of `Text`, the numbers and a vector's `ArrayWritable` have a model. A reducer that can reach `Text.getBytes` or `charAt` has no combiner.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): FirstMap, FirstSortedMap, FirstBuffer, BufferOfMaximum.
- **Cost** `MapWritable` and `BytesWritable` values are never combined.
