# superclass-write-leaks-filter-operand

- **Found by:** a model, by reading. It was reproduced in the planner, not on a cluster.
- **Showed as:** `super.map` put a sensitive field into the input `Text`, and the operand of the subclass's filter on that
  `Text` left.
- **Cause:** `ExecutionOrder` let no other method follow a write in a `map` method.
- **Fix:** It follows that method's callers. A field that refers to an overwritten `Text` may be any column.
- **Test:** `RareFiltersTest.operandStaysInsideIfTheSuperclassOverwritesTheInputText`, and case 19 of
  `operandStaysInsideIfARareRowSuppliesTheSensitiveField`, which failed without the fix.
- **Cost:** No probe clears such a filter.
