# combiner-misses-caught-collection-exception

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** Caught exceptions of `BitSet.set` and `TreeSet.add` were counted twice, not 17 and 34 times.
- **Cause** Collection calls never threw in the model, and functions were total by name.
- **Fix** A listed call may throw unless `ModeledMethods` or `TOTAL_FUNCTIONS` marks it total by class and parameters. Array stores, monitors, and casts and dereferences of accumulators are covered too.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): CaughtNegativeBit, CaughtNullElement, CaughtNegativePower, UncaughtNegativeCapacity, UncaughtAppendOfRange, CaughtArrayStore.
- **Cost** Such reducers keep counts, or get ordered values.
