# data-row-refused-as-second-header

- **Found by:** an independent tester, a model (real use).
- **Showed as:** A row with the values `phone` and `email` refused its file.
- **Cause:** Two column names among the fields were enough, and a quote hid a leading digit.
- **Fix:** IDs, dates, empty fields and recurring values show a record. Parquet has no such check. `single_header: true` settles what remains ambiguous.
- **Test:** `AmbiguousFileTest.ordinaryFilesNeedNoSetting`, `singleHeaderMakesADoubtfulLineARecord`
- **Cost:** None.
