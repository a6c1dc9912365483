# empty-part-file-refuses-ingest

- **Found by:** an independent tester, a model (real use).
- **Showed as:** A part file of 0 bytes refused its directory.
- **Cause:** A file without records lacks the policy's columns.
- **Fix:** It gets those columns and no rows. Planning ignores its columns.
- **Test:** `AmbiguousFileTest.aFileWithoutRecordsHasNoRows`. `FileFormatTest` no longer expects the refusal.
- **Cost:** An export that failed and left an empty file is accepted too.
