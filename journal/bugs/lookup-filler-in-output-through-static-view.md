# A lookup table's filler reached the output through a static view

- **Found by.** A tester, a model, whose part was mappers.
- **Symptom.** The filler of a withheld field took the place of a clinic's name.
- **Cause.** The two runs of `setup` were compared only in the static fields that both `setup` and records use.
- **Fix.** A table with a withheld field no longer leaves, and `DeferringMap` is deleted. The comparison, which paths and
  headers still need, covers every static field that records read and every enum constant.
- **Test.** `SetupInputsTest.tableWithAWithheldFieldStaysInside` and `stateThatDependsOnAPathStaysInside`.
- **Cost.** Such a mapper maps its blocks inside, even if it never uses the withheld field.
