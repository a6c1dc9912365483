# parquet-single-column-null-rows-dropped

- **Found by:** an independent tester, a model (clients).
- **Showed as:** A table of one column gave 3 of 6 rows.
- **Cause:** Both parsers took a quoted blank field for a blank line.
- **Fix:** In a table of one column, it is a row.
- **Test:** `IngestedLayoutTest.aQuotedBlankValueOfTheOnlyColumnIsARow`, `AmbiguousFileTest.ordinaryFilesNeedNoSetting`
- **Cost:** None.
