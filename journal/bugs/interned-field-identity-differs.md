# interned-field-identity-differs

- **Found by:** A tester, which is a model, in the part "earlier suspicions".
- **Symptom:** `field.intern() == field` was never true.
- **Cause:** The rewrite interns a copy, and all jobs of a worker share one string pool.
- **Fix:** `intern` is unproven in a mapper that compares strings with `==`. A job that compares a variable which it
  interns also gets its own process. Its tasks on one worker still share that process's pool, so with several splits the
  result depends on their placement, as it differs between Hadoop and the reference.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`) and `UnprovenCodeTest`.
- **Cost:** Such a mapper runs inside, unmodified, also if it only compares with a literal.
- **Second cause:** The script still failed in two runs of two, with counts of 2. The JVM's pool is weak, and the job's small new
  process collects garbage within the task. `StringPool` now keeps what a method that tests the pool has interned, for as long as
  the job's classes live, which costs that heap. `StringPoolTest` counted 6 for 2 without it. The script passed six runs of six.
