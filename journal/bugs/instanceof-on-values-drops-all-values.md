# instanceof-on-values-drops-all-values

- **Found by** a tester, which is a model, in the part "clients".
- **Symptom** A reducer that tests `values instanceof Collection`, as Scala's `asScala` does, wrote 0 for each count.
- **Cause** The interpreter used the rule for casts, which accepts any type for the values, for `instanceof` too.
- **Fix** `Interpreter.testInstance` gives a constant only where the class is known, and is unknown or refuses otherwise. `CombinedGroups` also rejects any read that the proof did not predict.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): CountUnlessCollection, TestsForValueIterator and the TestsClassOf cases.
- **Cost** None for a test against a collection or a job class. Other tests of the values give ordered values.
