# supertype-split-array-stays-inside

- **Found by:** a tester, a model.
- **Showed as:** A mapper that held the result of `split` in an `Object[]` failed every untrusted attempt. The output was exact.
- **Cause:** `TokenLoops` widened only the variables of type `String[]`, so the rewritten class did not verify. It is a regression of the omitted iterations.
- **Fix:** It widens every reference variable that holds the result.
- **Test:** `SharedTextTest`, with the mapper `LoopOverAnArrayOfASupertype`. It was seen to fail without the fix.
- **Cost:** None.
