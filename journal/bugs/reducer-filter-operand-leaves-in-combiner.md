# reducer-filter-operand-leaves-in-combiner

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** A mapper emitted the ward and the sensitive diagnosis, and the reducer counted the values that start with
  `OPRQ7`. That prefix left in the derived combiner.
- **Cause:** `FilterSearch` searched only the mappers. The combiner was checked against the dictionary and their operands.
- **Fix:** `CombinerCompiler` lists the combiner's strings and compared numbers, and `InputFlow` lists what each emitted value
  may hold. If that may be a sensitive field, the constants are operands, and no probe clears them unless its rows show them.
  The tag of a join was exempt until `join-tag-position-is-ignored.md`.
- **Test:** `IndirectFiltersTest.operandOfAReducerStaysInside` and `combinerWithoutASensitiveOperandLeaves`. All 6 cases of the
  first failed without the fix.
- **Cost:** Such a job maps inside. No job of the wide or the clinic night does for this reason.
