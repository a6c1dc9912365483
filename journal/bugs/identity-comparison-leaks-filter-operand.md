# identity-comparison-leaks-filter-operand

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** A constant left that `==` compared with a sensitive field.
- **Cause:** `InputFlow` ignored comparisons of references.
- **Fix:** They count.
- **Test:** Case 4 of `RareFiltersTest.operandOfAnImplicitComparisonLeavesOnlyForAPublicColumn`, which failed without the
  fix.
- **Cost:** None.
