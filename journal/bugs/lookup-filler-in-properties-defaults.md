# A lookup table's filler hid in the defaults of a `Properties`

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** The filler of a withheld field took the place of a clinic's name.
- **Cause.** Maps were compared by their entries, and patterns and formatters by their text.
- **Fix.** A table with a withheld field no longer leaves, and `DeferringMap` is deleted. `StateComparison` is deleted too:
  `SetupState` compares library objects by their serialized form, and any other as different.
- **Test.** `SetupInputsTest.tableWithAWithheldFieldStaysInside` and `stateThatDependsOnAPathStaysInside`.
- **Cost.** Such a mapper maps its blocks inside, even if it never uses the withheld field.
