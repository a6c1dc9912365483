# old-api-combiner-shows-retained-key-field

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A `mapred` reducer that kept a member of its key saw the current key there, not the next.
- **Cause** `KeyRetention` followed only the key itself, and trusted every `org.apache` call.
- **Fix** It follows mutable members, results and arrays, and accepts only listed library calls.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): MapredKeepsKeyMember, MapredKeepsKeyInArray.
- **Cost** Such reducers get ordered values.
