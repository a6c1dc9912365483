# combiner-ignores-remove-eldest-entry

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A `LinkedHashMap` with `removeEldestEntry` counted 165 new codes for 11,294.
- **Cause** An inherited call on a subclass of the job's went to the model of the library class.
- **Fix** Such a call has no model. Neither has a call on a reference of unknown class, if the reducer's code instantiates a subtype.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): EvictsEldest, OverrideBehindInterface.
- **Cost** Such reducers get ordered values.
