# join-tag-position-is-ignored

- **Found by:** a model, while it fixed `default-value-counts-as-join-tag.md`. It breaks L12.
- **Showed as:** A mapper emitted `"HIV," + ward` for an empty sensitive diagnosis, and `diagnosis + ",coded"` otherwise. The
  reducer compared the first part with `HIV`, and that operand left. So did a default value that another mapper emitted.
- **Cause:** `JoinTags` knew that each path writes a word, but not at which position, nor which position the reducer compares.
- **Fix:** `JoinTags` is deleted. A tag is an operand like any other constant of the combiner.
- **Test:** `FilterPrecisionTest.operandStaysInsideIfAnotherMapperEmitsIt` and two cases of
  `operandStaysInsideIfTheMapperEmitsIt` failed without the fix. The former open-bug script passes. The tests that required a
  tag beside a sensitive field to leave now use a public field.
- **Cost:** A join maps inside if its values may hold a sensitive field and its combiner tests a tag. That affects the three
  `research_equity` jobs of the clinic night, and no job of the wide night or the report sets.
