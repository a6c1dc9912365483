# subformat-hides-mapper-state

- **Found by:** A tester, which is a model, in the part "earlier suspicions".
- **Symptom:** A job's own `Format` with state, set on a `MessageFormat`, numbered departments by block.
- **Cause:** A call that configures an object did not store its operands there.
- **Fix:** It does now, and `setFormat`, `setFormats` and `setDateFormatSymbols` are not listed.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** Such a mapper maps by split.
