# collections-shuffle-hides-mapper-state

- **Found by:** A tester, which is a model, in the part "reducers".
- **Symptom:** A seeded `Collections.shuffle` of a field's list put every row in one group.
- **Cause:** A collection parameter counted as read-only unless a list of names said otherwise.
- **Fix:** The [list of library methods](../leads-library-rules.md) states the written parameters of each method, `shuffle`
  and `LineReader.readLine` included.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** Such a mapper is replayed or maps by split.
