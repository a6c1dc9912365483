# to-array-generator-hides-state

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** A mapper that calls `list.toArray(n -> buffer)` on a reused array gave counts that varied between runs.
  Likewise `String.join(",", () -> iteratorField)` and `flatMap(x -> streamField)`.
- **Cause:** What a callback returned to library code counted as neither read nor written, except in `collect`.
- **Fix:** `Callbacks.adoptResult` makes a callback a view of all that it returns, so the library reads that, and writes it
  wherever it writes the callback; `toArray` now writes its generator. Every iterator or stream that library code gets, as a
  parameter or as a result, is consumed. `flatMap` with a library's function, and `groupingBy` with a supplier other than a
  collection's constructor, are unproven.
- **Test:** `mappers.txt`, "Objects that a callback returns to library code". Without the fix, its iterator, `flatMap` and
  `groupingBy` cases were judged independent. The first drafts of the two `toArray` cases failed for an unrelated reason, so
  for those only the tester's script was seen to show the bug.
- **Cost:** None among the benchmark's, the clinic's and the report sets' mappers.
