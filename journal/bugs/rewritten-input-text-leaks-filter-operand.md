# rewritten-input-text-leaks-filter-operand

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** An operand left if its filter read the overwritten input `Text` through a field or a lambda, or after a
  helper named `map`.
- **Cause:** That of `superclass-write-leaks-filter-operand.md`.
- **Fix:** That fix covers the field and the helper. A read in a lambda now follows every write.
- **Test:** Cases 19 and 20 of `RareFiltersTest.operandStaysInsideIfARareRowSuppliesTheSensitiveField`, which failed without
  the fix.
- **Cost:** No probe clears a filter on the line in a lambda of a mapper that overwrites its input `Text`.
