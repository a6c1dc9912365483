# compute-if-absent-leaks-filter-operand

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** The constant keys of a map left, although `computeIfAbsent` or `compute` looked a sensitive field up in it.
- **Cause:** Both counted only as stores.
- **Fix:** They are lookups if their result is used and a key may be a part of the record.
- **Test:** Cases 2 and 3 of `RareFiltersTest.operandOfAnImplicitComparisonLeavesOnlyForAPublicColumn`, which failed without
  the fix.
- **Cost:** As for `get`, the constants among such a map's values are operands too.
