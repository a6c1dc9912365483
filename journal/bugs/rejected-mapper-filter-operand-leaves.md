# The operand of a mapper that stayed inside left with another

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** Under `MultipleInputs`, the second mapper sent the first one's diagnosis prefix as a label.
- **Cause.** Only the operands of the mappers that leave were merged.
- **Fix.** All mappers of a job share one set of operands, and the check repeats while that grows.
- **Test.** `SentTextsTest.operandOfAMapperThatStaysInsideLeavesWithNoOther`.
- **Cost.** The other mapper defers the rows that use the text.
