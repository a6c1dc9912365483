# linked-collection-counts-as-top-n

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A window of recent codes in a `LinkedHashMap` held other codes.
- **Cause** `pollFirstEntry` counted as removing the least key in every map.
- **Fix** The ends of a keyed collection have a model only for `TreeMap` and `TreeSet`.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): LinkedWindow, LinkedPrefix.
- **Cost** Such reducers get ordered values.
