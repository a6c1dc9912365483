# selected-array-leaks-filter-operand

- **Found by:** a model, by reading. It was reproduced in the planner, not on a cluster.
- **Showed as:** A probe cleared a filter on `codes[0]`, where a rare row made `codes` another array with a sensitive field.
- **Cause:** `FieldMerges` considered only strings and numbers.
- **Fix:** `ContainerMerges` marks a variable, field or result that several containers of fields reach. Copies, and the
  results of parsing the whole line, count as one layout.
- **Test:** Cases 8, 10, 12 and 13 of `RareFiltersTest.operandStaysInsideIfARareRowSuppliesTheSensitiveField` failed without
  the fix; 9 and 11 passed before.
- **Cost:** No probe clears a filter on such an element.
