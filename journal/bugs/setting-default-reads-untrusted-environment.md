# A setting's default read the untrusted host's environment

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** `${env.SITE_NAME}` gave the untrusted worker's value.
- **Cause.** The default value of an unset setting was never checked.
- **Fix.** `PlannedConfiguration` defers a row that would expand a variable, even if the mapper catches the error. A job
  whose default value is computed or has a variable is not cached.
- **Test.** `SetupInputsTest.variableInADefaultValueIsExpandedOnlyInsideAndPreventsReuse` and
  `outputClassThatMayExpandAVariableStaysInside`.
- **Cost.** Those rows map inside, and such jobs lose reuse.
