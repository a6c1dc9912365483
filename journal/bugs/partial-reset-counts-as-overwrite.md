# partial-reset-counts-as-overwrite

- **Found by:** A tester, which is a model, in the part "reducers".
- **Symptom:** An `AtomicIntegerArray`, and the `size` of a reused `BitSet`, gave other outputs by block.
- **Cause:** `set` and `clear` counted as full resets because of their names.
- **Fix:** The atomic arrays, `BitSet.size` and `Properties(Properties)` are not [listed
  methods](../leads-library-rules.md).
- **Test:** `MapperAnalyzerTest` (`mappers.txt`) and `UnprovenCodeTest`.
- **Cost:** A mapper that reaches one maps by split.
