# The operand of a filter on an unlisted JSON member left

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** `OPRQ7` left from a filter on `resource.diagnosis`, in a table whose listed paths were all `public`.
- **Cause:** The search was skipped for tables without a `sensitive` column, and an unlisted member is no column.
- **Fix:** JSON Lines are always searched. A probed row of such a table may lack the member and run to its end, so a probe clears nothing if the mapper looks up a name that is no column and that the rows do not show.
- **Test:** `OperandExemptionsTest.operandOfAnUnlistedMemberStaysInside`.
- **Cost:** See [the measurements](../unproven-exemptions.md).
