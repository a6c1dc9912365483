# consumer-argument-hides-state

- **Found by:** A tester, which is a model, in the part "reducers".
- **Symptom:** `intStream.forEach(statistics)` on a field gave totals of 0.
- **Cause:** Every functional interface counted as stateless, but the summary statistics implement consumers.
- **Fix:** The [list of library methods](../leads-library-rules.md) marks each consumer, as a parameter or a receiver, as
  written. Reducers use the same analysis.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`) and `LibraryMethodsTest`.
- **Cost:** Such a mapper is replayed or maps by split, and such a reducer has no key ranges.
