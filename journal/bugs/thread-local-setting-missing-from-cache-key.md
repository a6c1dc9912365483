# A setting that a `ThreadLocal` read was missing from the cache's key

- **Found by.** A tester, a model, whose part was reuse.
- **Symptom.** A second run with another date pattern gave the first one's output.
- **Cause.** The analysis counted the initializer as part of `setup`, but it first runs in `map`, after the recording of
  names has ended.
- **Fix.** A computed name in such an initializer, or in `initialValue`, is unproven. Outside, an unplanned name also defers
  its row.
- **Test.** `SetupInputsTest.nameThatAThreadLocalComputesPreventsOffloadingAndReuse`.
- **Cost.** Such a job maps by split inside, and is not cached.
