# A setting that a `ThreadLocal` read was not sent

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** A few rows were formatted with the default pattern.
- **Cause.** The analysis counted the initializer as part of `setup`, but it first runs in `map`, after the recording of
  names has ended.
- **Fix.** A computed name in such an initializer, or in `initialValue`, is unproven. Outside, an unplanned name also defers
  its row.
- **Test.** `SetupInputsTest.nameThatAThreadLocalComputesPreventsOffloadingAndReuse`.
- **Cost.** Such a job maps by split inside, and is not cached.
