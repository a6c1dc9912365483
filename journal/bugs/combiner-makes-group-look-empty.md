# combiner-makes-group-look-empty

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** `if (!values.iterator().hasNext()) return;` gave an empty file.
- **Cause** The analysis took the first `hasNext` as true, but the combiner kept no value.
- **Fix** A path that relies on that keeps the first value of each key.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): TestsForValues, MapredTestsForValues, GuardedFlag, GuardedSum.
- **Cost** One value and its position for each key. Sums with such a test now combine, where they restarted before.
