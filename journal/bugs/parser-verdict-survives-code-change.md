# A parser's verdict survived a change of its code

- **Found by.** A tester, a model, whose part was merges.
- **Symptom.** A corrected callback never ran, and the job gave the first version's output.
- **Cause.** The hash left out default methods and the methods of enums.
- **Fix.** It covers every method that a library can call on a created object, an enum or the receiver, and those must be
  pure. The hash has a version.
- **Test.** `SetupInputsTest.parserHashCoversEveryCallback`.
- **Cost.** Parsers with such objects share no verdicts between differently named classes.
