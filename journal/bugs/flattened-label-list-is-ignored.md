# flattened-label-list-is-ignored

- **Found by:** a tester (a model).
- **Showed as:** A list of labels that is flattened by index, as in `"meta.labels.0"`, is not read as a label.
- **Cause:** `JsonLinesParser` looks for members at or above the label's path, and not below it.
- **Fix:** `FieldPath` reads every name as a path, with the separators and indexes of the usual flatteners. In every format, each column or member that spells the label's path,
  an element or an unlisted member of it is a label, and so is one within the JSON of a column above it. The subject's path is found with indexes too.
- **Test:** `FlattenedPathTest.aFlattenedLabelIsRead` and `everySpellingIsTheLabel`. Both failed without the fix.
- **Cost:** An unrelated column such as `labels_2` must be listed as `public` or `scan`, or its records stay inside. An unrelated `labels.source` must be listed.
