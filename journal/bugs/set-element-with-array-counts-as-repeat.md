# set-element-with-array-counts-as-repeat

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A set of records with an array had 84 elements for 14,918.
- **Cause** Only the outer object was checked for equality by identity.
- **Fix** `ValueEquality` lists what a loop may add to a collection, recursively.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): RecordWithArray, RecordWithReusedValue, ListWithArray, ListWithReusedValue.
- **Cost** Such reducers get ordered values.
