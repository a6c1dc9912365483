# partial-copy-leaks-filter-operand

- **Found by:** a model, by reading. It was reproduced in the planner, not on a cluster.
- **Showed as:** A probe cleared a filter on an element that a loop had copied, although other rows put a sensitive field at
  that index.
- **Cause:** Every store of a loop counted as a parser's, and an index computed from a loop's counter counted as one column.
- **Fix:** `FieldMerges` marks the container if an iteration may skip the store or the increment of its index. A counter with
  several initial values, and arithmetic on a counter, select the column by row.
- **Test:** Cases 1 to 7 of `RareFiltersTest.operandStaysInsideIfARareRowSuppliesTheSensitiveField`, which failed without the
  fix.
- **Cost:** No probe clears a filter on such an element. That includes a parser that joins the quoted pieces of a `split`
  again.
