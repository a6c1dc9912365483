# identity-order-through-another-container

- **Found by:** a developer (a model), as a lead. It was reproduced in the analysis's unit test, not on a cluster.
- **Showed as:** A mapper counted as deterministic although it iterated over a hash set of lambdas that came from a list, or of
  patterns that a record's stream had collected. That order differs between processes.
- **Cause:** A library's result stands for every operand of the call, so `LibraryHazards` ignored the lambdas in one, and the
  patterns among the elements of a record's stream.
- **Fix:** A lambda that a library call has stored as an element counts wherever it may be a key. A pattern counts in a record's
  stream too, unless the last `map` or `filter` shows that the elements are strings or numbers.
- **Test:** Four rows of `mappers.txt`, seen to fail without the fix, and one that stays independent.
- **Cost:** Such mappers run unmodified in the trusted pool.
