# filter-rule-counts-as-joined-header

- **Found by:** an independent tester, a model (review of the fixes). It was a regression.
- **Showed as:** The setting `dx_code,OPRQ7,OPRX3,OPRY5`, the operand of a filter on a sensitive column, left.
- **Cause:** The exemption of `header-constant-keeps-mappers-inside.md` took any four identifiers.
- **Fix:** It takes only a constant whose names are in lower case, have no three digits in a row, and include an `_id` column
  of the input.
- **Test:** `IndirectFiltersTest.ruleThatNamesAColumnIsNoHeader`. Only the tester's script was seen to fail without the fix.
- **Cost:** The clinic jobs' lists fit the narrower rule by reading; their `explain` was not repeated.
