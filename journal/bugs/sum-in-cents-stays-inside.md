# sum-in-cents-stays-inside

- **Found by:** a tester (a model), as a regression of the fixes for leaked filter operands. No release has it.
- **Showed as:** A reducer that summed `Math.round(charge * 100)` kept the map stage inside if the value also held a sensitive field.
- **Cause:** `CombinerCompiler` took the numbers in the arguments of every call for operands.
- **Fix:** A call that only rounds, scales or converts counts as arithmetic. Its numbers are operands if a test or another call
  takes its result.
- **Test:** `FilterPrecisionTest.factorOfASumIsNoOperand` and `numberThatIsComparedAfterAConversionStaysInside`.
- **Cost:** A factor within a test, as in `Math.round(charge * 100) > 0`, is an operand if the value holds a sensitive field.
