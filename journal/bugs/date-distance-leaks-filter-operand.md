# date-distance-leaks-filter-operand

- **Found by:** a model, by reading. It was reproduced in the planner, not on a cluster.
- **Showed as:** A date left in the code although `between`, `until` or a difference of epoch days compared it with a
  sensitive field.
- **Cause:** `CallKind` took those calls for combinations of their operands, and `Arithmetic` kept only numbers as offsets.
- **Fix:** They are comparisons, and a date is an offset.
- **Test:** `RareFiltersTest.distanceFromADateIsAFilterOnlyOnASensitiveColumn`, which failed without the fix.
- **Cost:** A report date from which an age is computed with a sensitive birth date leaves only as an alias.
  So does one that meets an unresolved column in code that no probe clears. If `setup` parses it, the mapper stays inside.
