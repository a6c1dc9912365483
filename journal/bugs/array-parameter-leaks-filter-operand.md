# array-parameter-leaks-filter-operand

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** The operand in a helper with a `String[]` parameter left if usual rows passed a public column, and rare rows a
  sensitive one.
- **Cause:** A parameter that holds an object never got `CALLER_DEPENDENT`, and reading an element removes `UNPROBED`.
- **Fix:** A parameter gets that marker if its callers pass different containers and one holds a part of the record. A lambda's
  parameter gets `ROW_SELECTED` from a call that the probe skipped.
- **Test:** `FilterPrecisionTest.operandStaysInsideIfARareRowMovesTheSensitiveField`, cases 1 to 4, which failed without the
  fix.
- **Cost:** A probe no longer clears the comparisons of such a helper. `lost-offloading.md` lists the measured jobs.
