# conditional-copy-keeps-mapper-inside

- **Found by:** a tester, a model. It is a regression of the fixes for [partial copies](partial-copy-leaks-filter-operand.md)
  and [selected arrays](selected-array-leaks-filter-operand.md), whose leaks were worse.
- **Showed as:** **Open.** A mapper that filters on a public column stays inside if it pads short rows, trims the fields under a
  setting, or appends each field to a list in one of two branches.
- **Cause:** `ContainerMerges` takes a new array or a stream's result for another layout. `FieldMerges` judges each `add` alone.
- **Fix:** One was built and passed the script: a copy at the source's indexes keeps the layout, and so does a loop that appends
  exactly one value in each iteration. It was not merged, since its 200 lines relax a check against leaks and no tester had read them.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** Such mappers run inside.
