# A filter with a default column index sent its operand

- **Found by.** A tester, a model, whose part was labels.
- **Symptom.** A diagnosis prefix left when the column's index was the default of an unset setting.
- **Cause.** A comparison whose column the check could not name counted as no filter.
- **Fix.** The default of `getInt` names the column. `FilterSearch` treats every other unresolved column as sensitive; see
  [the leads](../leads-code-check.md).
- **Test.** `SentTextsTest.operandOfAFilterStaysInsideWhetherOrNotTheFirstRowsReachIt`.
- **Cost.** Up to seven flow analyses and five probes of 512 rows for each mapper that is planned.
