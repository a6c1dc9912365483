# An operand left as a word of a column's name

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** `opioid` left from a filter on the diagnosis, beside a column `opioid_dose`.
- **Cause:** Every word of every name, and the start of every name, was exempt. So was any operand that the probed rows showed, and any number below 48.
- **Fix:** Only whole names are exempt (`ColumnNames`). Beside a known `sensitive` field, a visible text, the name of another column and a parsed number from 6 on are operands.
- **Test:** `OperandExemptionsTest.operandOfASensitiveFieldStaysInside`.
- **Cost:** See [the measurements](../unproven-exemptions.md).
