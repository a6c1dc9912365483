# lazy-random-value-shared-between-splits

- **Found by:** A tester, which is a model, in the part "reducers".
- **Symptom:** A lazily created random tag was shared by splits.
- **Cause:** A lazy initializer could observe the clock or randomness.
- **Fix:** Such a block is state. A block that sets its guard before its end also gets a new mapper after a deferral,
  which could otherwise leave it half run.
- **Test:** `ObservationsTest` and `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** Such a mapper maps by split. A lazily filled table costs a new mapper for each deferred row.
