# inner-loop-flag-hides-order-dependence

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** An inner loop set a local flag by comparing words with earlier values, and the counts were wrong.
- **Cause** At the inner loop's header, temporaries became unknown functions of the current value, even where a test of the state had chosen them.
- **Fix** The replaced contents are part of the step's exit, which must read no state. Inner loops that only add to sets and histograms still combine.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): FlagOfInnerLoop, CountOfInnerLoop, BuilderOfInnerLoop.
- **Cost** Such reducers get ordered values.
