# A lookup table's filler named a counter

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** A counter was named by the filler of a withheld field.
- **Cause.** The comparison took every object of the runtime for one without text.
- **Fix.** A table with a withheld field no longer leaves, and `DeferringMap` is deleted. A counter is compared by its name,
  and the counters that only `setup` uses are not reported from outside.
- **Test.** `SetupInputsTest.tableWithAWithheldFieldStaysInside` and `stateThatDependsOnAPathStaysInside`, and
  `counterThatOnlySetupUsesIsNotReportedFromOutside`.
- **Cost.** Such a mapper maps its blocks inside, even if it never uses the withheld field.
