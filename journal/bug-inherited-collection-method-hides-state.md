# inherited-collection-method-hides-state

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

- **Kind** wrong answer
- **Promise** P2, X1, X5
- **Trigger** A mapper's field is a job class that extends `AbstractSet` and returns its inner set's iterator. Rare rows call the inherited `remove`. No fault.
- **Expected** The size falls from 4 to 2 within a split.
- **Got** `4 70000`: every row sees the initial set.
- **Cause** The library calls the job's `iterator()`, then `remove()` on the result. `Callbacks.apply` does not count that result as written, and `LibraryCalls.writeContent` writes only the wrapper, not the inner set that the mapper reads.
- **Same mistake elsewhere** Observed: inherited `removeIf` and `clear`; `AbstractMap.remove` through `entrySet()`. Same root as to-array-generator-hides-state.
