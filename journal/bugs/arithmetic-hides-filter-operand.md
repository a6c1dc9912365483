# arithmetic-hides-filter-operand

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** The number in `Math.abs(mrn - 48219977L) <= 5` left in the code of the mapper.
- **Cause:** `InputFlow` dropped the constants of arithmetic, and took `BigDecimal.subtract` for no comparison.
- **Fix:** A sum, a difference or an exclusive or compares a field with a setting or a number of at least 128. Arithmetic
  without a field keeps such numbers.
- **Test:** The last four cases of `IndirectFiltersTest.shortCodeThatIsComparedWithASensitiveColumnStaysInside`, which failed
  without the fix.
- **Regression:** A first version kept bit masks too, and so five replayed mappers inside; `totalInTheMapperLeaves` failed on it.
- **Cost:** A mapper that adds such a number to a sensitive field stays inside. `lost-offloading.md` lists the measured jobs.
