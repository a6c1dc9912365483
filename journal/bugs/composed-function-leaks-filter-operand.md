# composed-function-leaks-filter-operand

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** The operand of a filter behind `Function.andThen` left. So did one behind `Collectors.toMap`.
- **Cause:** A library call's result held no lambda but its first operand.
- **Fix:** A returned function, comparator or collector holds them all.
- **Test:** `RareFiltersTest.operandOfAComposedFunctionStaysInside`, and case 5 of
  `operandOfAnImplicitComparisonLeavesOnlyForAPublicColumn`, which failed without
  the fix.
- **Cost:** Each of the composed lambdas counts as receiving every argument and result of the others.
