# row-selected-column-leaks-filter-operand

- **Found by:** a developer (a model), from the gaps that `bug-probe-clears-shared-comparison.md` lists. It was shown in the
  planner's unit test, not on a cluster.
- **Showed as:** Five mappers sent the pattern `OPRQ7.*`, which they match against the sensitive diagnosis in rows of a ward
  that the probe lacked, and against the public ward in others. Three take the column's index from an array or a map, as in
  `fields[Map.of("BURN", 0).getOrDefault(fields[1], 1)]`. One stores the diagnosis over the ward in an array. One selects the field
  in one branch and compares it in another; the probe runs both, but never for the same row.
- **Cause:** `FilterSearch` takes a probed comparison to see the same column in every row. `InputFlow` does not track whether the
  row selects the column, and an element that is read by index loses `UNPROBED`.
- **Fix:** None; the bug is open. When the probe cleared no comparison, all five patterns stayed inside, but 3 cases of
  `SentTextsTest.filterOnAPublicColumnLeaves` and 12 of `CodeCheckTest` failed. That was undone.
- **Not tried:** A marker that element reads keep, and that no probe clears, for a field whose selector depends on the row, that
  is merged with another field, or that is stored over one.
- **Test:** None in CI.
