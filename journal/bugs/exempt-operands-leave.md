# Ranges, small numbers and names left as operands

- **Found by:** a developer (a model), who logged each exemption that the wide and clinic nights use.
- **Showed as:** The operand left in `parseInt(code) == 3`, `parseInt(code) % 100 == 42`, `words(code).contains("suicide")` beside a column of that name, and in a range or a round number beside a field of an unknown column.
- **Cause:** Each was exempt by its form.
- **Fix:** Ranges, round numbers and texts of two digits have no exemption. A parsed number keeps that mark through arithmetic, whatever its column. An integer up to 5 beside one of a known sensitive column keeps the mapper inside.
  Beside such a column, a name is exempt only in a lookup or a test for the header.
- **Test:** `OperandExemptionsTest`. Its 18 new cases failed without the fix.
- **Cost:** See [the measurements](../unproven-exemptions.md#the-second-step), and what remains exempt.
