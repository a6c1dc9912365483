# jackson-bean-filter-stays-inside

- **Found by:** a tester (a model), as a regression of the fixes for leaked filter operands. No release has it.
- **Showed as:** A filter on a public property of a bean from `ObjectMapper.readValue` kept the map stage inside.
- **Cause:** `InputFlow` had no rule for `BindingModels.readMember`, which the generated binder calls, so each property was any
  part of the line, which no probe clears.
- **Fix:** That call selects the column with the property's name, if its text is the line itself.
- **Test:** `FilterPrecisionTest.filterOnAPublicMemberOfABeanLeaves` and `operandStaysInsideIfTheMemberMayBeSensitive`.
- **Cost:** None.
