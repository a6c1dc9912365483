# A skipped token let an operand leave

- **Found by:** a tester (a model), in an untrusted worker's heap.
- **Showed as:** `OPRQ7.*` left from a filter that met the diagnosis only where the mapper skipped a token.
- **Cause:** A `nextToken` outside a loop counted as one column, which a probe had shown.
- **Fix:** No probe clears an element of a cursor over several columns, or of a library's `split` that drops empty fields. The job's own parser that drops them is still an open bug.
- **Test:** `OperandExemptionsTest.operandStaysInsideIfAnEmptyOrSkippedFieldShiftsTheSensitiveOne`.
- **Cost:** See [the measurements](../unproven-exemptions.md).
