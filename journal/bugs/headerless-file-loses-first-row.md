# headerless-file-loses-first-row

- **Found by:** an independent tester, a model (clients).
- **Showed as:** `RowInputFormat` gave 4 of 6 rows.
- **Cause:** The reader was not told that a file has no header.
- **Fix:** `IngestedLayout` carries the policy's column names.
- **Test:** `IngestedLayoutTest.aFileWithoutAHeaderKeepsItsFirstRecord`
- **Cost:** Cached results of row jobs are computed again once.
