# join-tag-position-is-ignored

Open. Found by a model, while it fixed `bug-default-value-counts-as-join-tag.md`. Its script is in `cordon-tests/src/test/open-bugs`.

- **Shows as:** A mapper emits `"HIV," + ward` for an empty sensitive diagnosis, and `diagnosis + ",coded"` otherwise. The reducer
  compares the first part with `HIV`, and that operand leaves. From reading, so does a default value that another mapper emits.
  It breaks L12. The word has no digits, and is still checked against the dictionary.
- **Cause:** `JoinTags` knows that each path writes a word, but not at which position, nor which position the reducer compares.
- **Tried:** The rules of `JoinTags`, which cover a default value unless the field's own path has another word.
- **Not tried:** Tracking the layout of each emitted value, and evaluating the combiner's tests on it.
