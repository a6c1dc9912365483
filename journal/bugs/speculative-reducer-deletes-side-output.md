# speculative-reducer-deletes-side-output

- **Found by:** a tester, a model.
- **Showed as:** Without a fault, a slow reducer's `MultipleOutputs` file at an absolute path was missing after the job had succeeded.
- **Cause:** `MultipleOutputs` counted as free of side effects, so the reducer got a speculative attempt. That undid the first attempt's file, and was then cancelled.
- **Fix:** `MultipleOutputs` is a side effect, so no two attempts at such a task count at once.
- **Test:** `MapperAnalyzerTest.findsSideEffects`, which failed without the fix.
- **Cost:** Jobs that use `MultipleOutputs` get no speculative attempts, and a resume reuses them less often.
