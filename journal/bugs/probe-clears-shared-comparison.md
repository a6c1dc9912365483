# probe-clears-shared-comparison

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** A helper matched a pattern against a public field in every row, and against a sensitive one only in rows
  that the probe lacked. The pattern left.
- **Cause:** `InputFlow` tracked whether a constant had passed code that the probe did not run, but not whether a field had.
- **Fix:** A part of the record gets the marker `UNPROBED` from such code, also from a read of a local variable or from its
  selector, and the probe clears no comparison that it reaches. An element that is read by index or key loses the marker.
  Without that exception, one unused branch of a job's own parser marked all of its fields.
- **Test:** `IndirectFiltersTest.probeClearsNoComparisonThatAnotherPathGivesASensitiveField`; 5 of its 8 cases failed before
  the fix.
- **Cost:** See `leads-code-check.md`.
- **Later:** `row-selected-column-leaks-filter-operand.md` covers an index that data selects, and an overwritten field.
