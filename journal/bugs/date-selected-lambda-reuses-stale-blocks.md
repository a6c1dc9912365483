# A lambda that the date selected reused stale blocks

- **Found by.** A tester, a model, whose part was reuse.
- **Symptom.** The first of a month gave the daily lines of the night before.
- **Cause.** The digest of the state gave all lambdas of one class one name, and reduced levels and JSON mappers to their
  classes.
- **Fix.** A lambda, or an object that cannot be described, keeps the date in the key. Levels and Jackson's options are
  described, and Gson's options must be fixed by an initializer. `plusDays` is followed only for an `int`, which cannot
  overflow.
- **Test.** `SetupInputsTest.objectThatADateSelectsIsPartOfTheKey`; the options and `plusDays` have no test.
- **Cost.** A mapper that holds any lambda maps every block again under a new date.
