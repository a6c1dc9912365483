# interned-field-identity-differs

- **Found by:** A tester, which is a model, in the part "earlier suspicions".
- **Symptom:** `field.intern() == field` was never true.
- **Cause:** The rewrite interns a copy, and all jobs of a worker share one string pool.
- **Fix:** `intern` is unproven in a mapper that compares strings with `==`. A job that compares a variable which it
  interns also gets its own process. Its tasks on one worker still share that process's pool, so with several splits the
  result depends on their placement, as it differs between Hadoop and the reference.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`) and `UnprovenCodeTest`.
- **Cost:** Such a mapper runs inside, unmodified, also if it only compares with a literal.
