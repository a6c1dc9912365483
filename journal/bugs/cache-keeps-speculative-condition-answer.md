# cache-keeps-speculative-condition-answer

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** A memoized weight was 1 in place of 3 for 39 of 40 rows.
- **Cause:** The mapper's cache kept a result that was computed under a speculative answer to a condition.
- **Fix:** `Caches` and the trait `has_cache` are deleted: a map that records add to is state.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`), whose three caches are now stateful.
- **Cost:** A mapper that memoizes is replayed or maps by split. No job of the benchmark, the clinic or the report sets
  relied on the rule.
