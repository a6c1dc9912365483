# A lookup table selected another lambda outside

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** Rows got the wrong one of two functions, which a withheld field selected.
- **Cause.** All lambdas of one class with equal captures compared as equal.
- **Fix.** A table with a withheld field no longer leaves, and `DeferringMap` is deleted. A state with a lambda cannot be
  compared.
- **Test.** `SetupInputsTest.tableWithAWithheldFieldStaysInside` and `stateThatDependsOnAPathStaysInside`.
- **Cost.** Such a mapper maps its blocks inside, even if it never uses the withheld field. So does one that loads a file and
  holds a lambda.
