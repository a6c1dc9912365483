# A job's own parser moved a sensitive field under a public filter

- **Found by:** a developer (a model), with `explain`.
- **Showed as:** `OPRQ7.*` could leave from a filter on the second field, which is the diagnosis in rows whose complaint is empty.
- **Cause:** A verified parser counted as giving the same columns in all rows. The rows that it misreads are mapped inside, but the operand had left by then.
- **Fix:** `ParserShiftProbe` runs each parser that the probe has used on made-up lines: empty, blank and equal fields, each punctuation character, and each constant and setting of the mapper. If a
  sensitive field appears at a public position or name, the probe clears no operand. The lines depend on no stored value. It is a test and no proof: a parser that moves fields only for a
  text that it computes, or for a combination of two constants, passes.
- **Test:** `ShiftingParsersTest`. Nine of its eleven leaking parsers failed it without the fix.
- **Cost:** About a hundred calls of the parser for a plan. No wide or clinic job.
