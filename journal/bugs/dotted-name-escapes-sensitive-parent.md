# dotted-name-escapes-sensitive-parent

- **Found by:** a tester (a model).
- **Showed as:** A flattened column `patient.name` left under `default: public`, although `patient` was sensitive.
- **Cause:** Only the real ancestors of a field were looked up in the policy and in a record's label.
- **Fix:** In every format, an unlisted column gets the stricter of its own class and that of the listed paths that its name starts with. Labels and `match_words` cover it too.
  The stored table records the result, so the blocks of an earlier release keep the classes with which they were made.
- **Test:** `FlattenedPathTest.aFlattenedColumnIsCoveredByItsParent`.
  What is new there failed without the fix.
- **Cost:** An unrelated column such as `visit.date` beside a sensitive `visit` must be listed.
