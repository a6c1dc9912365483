# A variable in a setting's default was not expanded outside

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** The output held `${default.label}`.
- **Cause.** Hadoop expands variables in default values too, and the planner followed them only in values that are set.
- **Fix.** `PlannedConfiguration` defers a row that would expand a variable, even if the mapper catches the error. A job
  whose default value is computed or has a variable is not cached.
- **Test.** `SetupInputsTest.variableInADefaultValueIsExpandedOnlyInsideAndPreventsReuse` and
  `outputClassThatMayExpandAVariableStaysInside`.
- **Cost.** Those rows map inside, and such jobs lose reuse.
