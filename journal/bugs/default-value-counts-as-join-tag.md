# default-value-counts-as-join-tag

- **Found by:** a model, from reading the code check; a planner test confirmed it. It breaks L12.
- **Showed as:** A mapper emitted `HIV` for an empty sensitive diagnosis, and the reducer counted the values that equal `HIV`.
  That operand left in the derived combiner.
- **Cause:** `FilterSearch` took every word without digits among the origins of an emitted value for the tag of a join.
- **Fix:** `JoinTags` accepts only a constant that is a part of a concatenation, or a field of a Writable, where no sensitive field
  can be instead, also not on another path. A constant that is the whole value is a tag only if the mapper tags each value that may be sensitive.
- **Test:** `FilterPrecisionTest.defaultValueIsNoJoinTag` and `joinTagLeaves`.
- **Cost:** A job whose reducer compares its values with such a default maps inside.
- **Later:** This fix was incomplete, and `JoinTags` is deleted; see `join-tag-position-is-ignored.md`.
