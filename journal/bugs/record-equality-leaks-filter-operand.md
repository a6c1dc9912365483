# record-equality-leaks-filter-operand

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** A constant left that a record's generated `equals` compared with a sensitive field.
- **Cause:** `InputFlow` paired only different components.
- **Fix:** It also pairs each component with itself.
- **Test:** Case 1 of `RareFiltersTest.operandOfAnImplicitComparisonLeavesOnlyForAPublicColumn`, which failed without the
  fix.
- **Cost:** A default value in a compared component with a sensitive field is an operand.
