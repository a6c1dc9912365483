# valid-multiline-record-skips-dictionary

- **Found by:** an independent tester, a model (real use).
- **Showed as:** Eight notes left with a diagnosis that a valid record of two lines labeled.
- **Cause:** The record counted as malformed, and pieces of those were dropped if other rows mentioned them.
- **Fix:** A doubtful record with a field for each column adds its values as any record does, and no whole `sensitive` field is dropped. Lines of prose within a valid record add nothing. A valid field's lines become rows only if 20 have the shapes of records and the record's first and last lines are whole records too, as after two stray quotes; without that exception `MalformedInputTest` loses too many rows. Parquet's framing is not doubted.
- **Test:** `ExcludedValueTest`, `AmbiguousFileTest.theLinesOfAValidFieldDoNotBecomeRows`
- **Cost:** A damaged line can put an ordinary word in the dictionary. The dry runs of the clinic's nine tables (20,000 rows) print the same shares as the second release; that of the benchmark's table is unchanged by this fix.
