# The operand of `replace` on a sensitive field left

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** The prefix in `diagnosis.replace("OPRQ7", ...)` was in an untrusted worker's heap.
- **Cause.** Only a list of method names counted as comparisons.
- **Fix.** Any call that `CallKind` does not list as harmless is a comparison. No probe clears a replacement.
- **Test.** `SentTextsTest.operandOfAFilterStaysInsideWhetherOrNotTheFirstRowsReachIt`.
- **Cost.** The rows that reach such a call map inside.
