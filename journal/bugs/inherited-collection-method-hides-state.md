# inherited-collection-method-hides-state

- **Found by:** an independent tester, a model, who read the earlier fixes.
- **Showed as:** A mapper's own subclass of `AbstractSet`, on which rare rows call the inherited `remove`, kept its initial
  size in every row.
- **Cause:** The library changes the set through the iterator that the job's `iterator()` returns, and that result did not
  count as written. An inherited `clear` called no override at all, and counted as a reset.
- **Fix:** A job object is a view of what its overrides return (see to-array-generator-hides-state), and they get the call's
  operands. With such overrides, `clear` and `set` are ordinary writes. Library constructors without parameters call
  overrides too, as do `closeStream` and the formats' calls of `clone`.
- **Test:** `mappers.txt`, "Inherited library methods that work through the job's overrides". Seven of its nine stateful
  cases were judged independent without the fix.
- **Cost:** None among the benchmark's, the clinic's and the report sets' mappers.
