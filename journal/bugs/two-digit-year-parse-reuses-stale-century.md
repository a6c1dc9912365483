# two-digit-year-parse-reuses-stale-century

- **Found by:** A tester, which is a model, in the part "reuse".
- **Symptom:** A second night reused years that `MM/dd/yy` had given with the first night's clock.
- **Cause:** `SimpleDateFormat.parse` did not count as a read of the clock.
- **Fix:** It does when the pattern may have a two-digit year: a constant or a setting that has one, a computed pattern,
  or a factory's. `MessageFormat.parse` and `Date(String)` are not listed.
- **Test:** `ObservationsTest` and `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** Rows that reach such a call stay inside, and the job is not cached.
