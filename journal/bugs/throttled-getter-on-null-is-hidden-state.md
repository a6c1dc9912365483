# throttled-getter-on-null-is-hidden-state

- **Found by:** a tester (a model), as a lead. A developer (a model) reproduced it in the analysis's unit test, not on a cluster.
- **Showed as:** A count limited a log statement that called `toString` or `getMessage` on a reference that may be null. The count
  then decides which rows throw, but the mapper counted as independent.
- **Cause:** `LoggedValues` took these getters as unable to fail.
- **Fix:** They count so only on a caught exception, the runtime, or a parameter of `map` or `reduce`.
- **Test:** Two rows of `mappers.txt`, and one that stays independent. The row with `getMessage` was seen to fail without the fix.
- **Cost:** A mapper that throttles such a call on a field or on a helper's parameter counts as stateful.
