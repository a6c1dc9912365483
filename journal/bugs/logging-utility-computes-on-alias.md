# logging-utility-computes-on-alias

- **Found by:** A tester, which is a model, in the part "earlier suspicions".
- **Symptom:** `Level.parse("WARNING")` and `Marker.contains` computed with an alias.
- **Cause:** Every method of a logging class was allowed, and its operands counted as log text.
- **Fix:** Only the methods that get a logger, log or test a level are [listed](../leads-library-rules.md).
- **Test:** `MapperAnalyzerTest` (`mappers.txt`) and `UnprovenCodeTest`.
- **Cost:** A mapper that reaches another logging method, such as `setLevel`, maps by split.
