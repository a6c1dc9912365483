# concatenated-exception-leaks-filter-operand

- **Found by:** a model, by reading. It was reproduced in the planner, not on a cluster.
- **Showed as:** The operand of a filter on `"" + exception` left, although the exception quoted a sensitive field.
- **Cause:** Only the results of `getMessage` and `toString` had an origin.
- **Fix:** A caught exception, its cause, its parsed text and its stack trace may be any column, and so may an exception that
  is built from a field.
- **Test:** Cases 14 to 18 of `RareFiltersTest.operandStaysInsideIfARareRowSuppliesTheSensitiveField`, which failed without
  the fix.
- **Cost:** An emitted value with such a text may hold a sensitive field, as one with a message already did.
