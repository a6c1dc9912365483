# A constant that selected a filter's operand left

- **Found by:** a developer (a model), by reading.
- **Showed as:** In `if (mode.equals("psychosis")) prefix = "OPRQ7"`, the prefix stayed inside, but the constant and the setting's value left.
- **Cause:** Only a text that met a field was an operand.
- **Fix:** `SelectorTests` lists every test and lookup among the job's own texts. Once the job has an operand, they are operands too. Control dependence would have to cover flags, exceptions,
  lookups and virtual calls; this rule needs none. A text that is tested against a public field is that filter's operand, and still leaves.
- **Test:** `FilterSelectorsTest`. Nine of its eleven selections failed it without the fix.
- **Cost:** See [the measurements](../unproven-exemptions.md#the-second-step).
