# bundled-commons-csv-replaced-by-other-version

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** A job with Commons CSV 1.9.0 counted good rows as malformed.
- **Cause:** The engine's version stood in for any version from 1.3 on.
- **Fix:** `LibraryVersions` identifies a bundled Commons CSV, opencsv or Gson by the hash of its classes. Only versions
  that a test compares with their stand-in are replaced or modeled.
- **Test:** `LibraryVersionsTest`.
- **Cost:** A mapper that calls any other version runs inside, unmodified. That includes Commons CSV before 1.10.0.
