# row-selected-column-leaks-filter-operand

- **Found by:** a developer (a model), from the gaps that `probe-clears-shared-comparison.md` lists. It was shown in the
  planner's unit test, not on a cluster.
- **Showed as:** Five mappers sent the pattern `OPRQ7.*`, which they match against the sensitive diagnosis in rows of a ward
  that the probe lacked, and against the public ward in others. Three take the column's index from an array or a map, as in
  `fields[Map.of("BURN", 0).getOrDefault(fields[1], 1)]`. One stores the diagnosis over the ward in an array. One selects the field
  in one branch and compares it in another; the probe runs both, but never for the same row.
- **Cause:** `FilterSearch` takes a probed comparison to see the same column in every row. `InputFlow` does not track whether the
  row selects the column, and an element that is read by index loses `UNPROBED`.
- **Fix:** A probe clears a comparison only if the field has none of three new markers. `MULTI_COLUMN` stays on a part of the line
  or an element of a container until a selector that is equal in all rows picks one. `ROW_SELECTED` is permanent: the selector
  depends on the row, or `FieldMerges` finds two fields in one variable, result or element. `CALLER_DEPENDENT` marks the parameter
  of a method with several callers.
- **Test:** `IndirectFiltersTest.operandStaysInsideIfTheRowSelectsTheColumn`; all 13 cases failed without the fix.
  Two mappers of `CodeCheckTest` compared their text with
  every field, which now makes it an operand. They compare it with the public ward instead, so that they still test the dictionary.
- **Cost:** `explain` lets the same jobs leave as before: 180 of the wide night at 2,000 rows, and 156 of the clinic night at
  20,000 encounters with 27 allowed words. A mapper with its own parser stays inside more often if it compares two fields in one helper.
- **Limit:** The analysis is no proof. A call of `nextToken` outside a loop, or a constant index into the result of the job's own
  parser, counts as one column, although a parser could skip or reorder fields in some rows.
