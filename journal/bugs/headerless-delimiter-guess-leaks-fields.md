# headerless-delimiter-guess-leaks-fields

- **Found by:** an independent tester, a model (labels).
- **Showed as:** A pipe-delimited file whose first record had three commas was split at commas, and ID numbers left in the public column.
- **Cause:** The first delimiter that fitted the first record won.
- **Fix:** `DelimiterSearch` compares all delimiters over 1,000 records, and refuses the file if two fit, or if another gives all records one field count. A later record that tabs, pipes or Ctrl-A split as well stays inside. The upgrade withdraws a file that it reads differently.
- **Test:** `AmbiguousFileTest.aHeaderlessFileIsReadByAllOfItsRecordsOrRefused`, `anAppendedRecordWithAnotherDelimiterStaysInside`, `optionalNamesChooseTheDelimiter`
- **Cost:** An ambiguous file needs `delimiter`.
