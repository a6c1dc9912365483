# reused-mapwritable-order-is-hidden-state

- **Found by:** A tester, which is a model, in the part "reducers".
- **Symptom:** The entries of a reused `MapWritable` came in another order.
- **Cause:** An emission read a collection's content, but not its capacity, which survives `clear`.
- **Fix:** An emission checks the iteration order of all that it serializes, also inside an `ArrayWritable` and for keys
  with identity hashes.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** Such a mapper maps by split.
