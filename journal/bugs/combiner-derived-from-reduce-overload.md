# combiner-derived-from-reduce-overload

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** A reducer with an overload of `reduce` counted 2 of 14,918 values.
- **Cause** `reduce` was looked up by its first two parameters.
- **Fix** It is looked up by its whole descriptor, in both APIs. Every combiner now checks at run time which call reads the values.
- **Test** `ReducerDecompositionTest` (`reducers.txt`): OverloadedReduce, MapredOverloadedReduce.
- **Cost** Every reducer with a loop is rewritten, not only those with sums.
