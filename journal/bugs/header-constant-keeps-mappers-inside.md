# header-constant-keeps-mappers-inside

- **Found by:** a developer (a model), while measuring other fixes.
- **Showed as:** 43 of the clinic night's 180 jobs were said to filter on a sensitive column. It was a regression by the fix
  of `constant-lookup-key-leaks-filter-operand.md`.
- **Cause:** The jar lists each table's columns in one constant, and looks those names up in a JSON record. The lists of the
  other tables counted as operands.
- **Fix:** A list of at least four names is no operand if one of them is a column of the mapper's input with an underscore,
  such as `patient_id`;
  `filter-rule-counts-as-joined-header.md` narrowed this. The calls that record a date comparison for reuse no longer count as comparisons themselves.
- **Test:** `IndirectFiltersTest.headerOfAnotherTableIsNoOperand`, which was not run without the fix. `explain` of the night
  was.
- **Cost:** None.
