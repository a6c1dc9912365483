# to-array-generator-hides-state

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, X1, X5
- **Trigger** A mapper calls `list.toArray(n -> buffer)` with a reused array field, and reads an element that an earlier record left. No fault.
- **Expected** `knee 10000`, `left 10000`, `null 50000`.
- **Got** Other counts, which vary between runs, such as `knee 35000`, `left 3256`.
- **Cause** `Callbacks.apply` counts a callback's result as written only if the call is named `collect`. `toArray(IntFunction)` is listed as READ, so the mapper counts as independent.
- **Same mistake elsewhere** Observed: `Stream.toArray(IntFunction)`; `String.join(",", () -> iteratorField)`; `flatMap(x -> streamField)`.
