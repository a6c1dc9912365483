# repeated-header-becomes-row

- **Found by:** a tester (a model).
- **Showed as:** Three CSV extracts were joined with `cat`. Ingest counted 300 rows, but `RowInputFormat` gave the mapper 302, and a
  count by ward had the line `ward 2`.
- **Cause:** Its parser took only the first record for a header. The reference shares that parser, so it agreed.
- **Fix:** A record whose every field is its column's name is skipped, also after a byte-order mark. It is skipped only where
  ingest leaves it out of a block's rows too; otherwise the result would depend on the placement.
- **Test:** `RowInputFormatTest.repeatedHeaderIsNoRecord` and `recordOfColumnNamesIsDataInParquet`, seen to fail without the fix. The
  tester's script passes.
- **Cost:** One more field is decoded for each record that is parsed.
- **Not covered:** In a table of one column such a line may be a value, and stays a record. So does a header without a letter, with a name of over
  60 characters, or with an empty name in place of the label column's.
