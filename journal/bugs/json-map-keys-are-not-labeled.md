# json-map-keys-are-not-labeled

- **Found by:** a tester (a model), as a lead without a script. A developer (a model) reproduced it in a unit test.
- **Showed as:** A note with `Zelda Quill` left although a sensitive member held `{"Zelda Quill": "sister"}`.
- **Cause:** Only the scalars of a nested object were labeled.
- **Fix:** A nested name is an own value, unless it is spelled like a property (`city`, `postalCode`, `line1`). It enters the
  dictionary too, unless it is spelled like `City` or `ICD10`. Labeling every name would withhold each note with `name`, `given` or `state`.
- **Test:** `ExcludedValueTest.nestedMemberNamesThatMayBeDataAreLabeled` and `aNestedMemberNameIsAnOwnValueOfItsRecord`. They
  failed before the fix; the case of a mail address was corrected afterwards, since it had used an unlabeled column.
- **Cost:** A schema with names such as `First Name` withholds the notes that have this phrase.
- **Superseded** by `object-keys-leave.md`, which labels every key.
