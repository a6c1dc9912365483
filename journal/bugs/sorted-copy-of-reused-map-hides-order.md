# sorted-copy-of-reused-map-hides-order

- **Found by:** A tester, which is a model, in the part "reducers".
- **Symptom:** A `TreeMap` with ties, filled from a reused `HashMap`, picked other words.
- **Cause:** A copy into a sorted collection was assumed to hide the order of its source.
- **Fix:** That exemption is deleted, and the order of nested collections counts too.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** Such a mapper is replayed or maps by split, even if its comparator has no ties.
