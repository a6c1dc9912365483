# concatenated-default-counts-as-join-tag

- **Found by:** a tester (a model), in heap dumps of an untrusted worker. It breaks L12, also on bfbe6e28.
- **Showed as:** A reducer's operand left if the mapper concatenated it as the default value of a sensitive field, in five
  forms.
- **Cause:** `JoinTags` judged concatenations by control flow within one method, not by data flow.
- **Fix:** That of `join-tag-position-is-ignored.md`, which deletes the class.
- **Test:** Those of that file. The tester's script passes.
- **Cost:** See that file.
