# records-before-header-skip-dictionary

- **Found by:** an independent tester, a model (labels).
- **Showed as:** A name from a sorted table left in another dataset's note.
- **Cause:** Every line above the header was a title.
- **Fix:** A line above it that resembles the records, or starts another export, refuses the file. A record with another delimiter adds its values.
- **Test:** `AmbiguousFileTest.recordsAboveTheHeaderAreRefused`, `ExcludedValueTest`
- **Cost:** A title that resembles the records needs `title_rows`.
