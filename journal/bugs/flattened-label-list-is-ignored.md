# flattened-label-list-is-ignored

- **Found by:** a tester (a model).
- **Showed as:** A list of labels that is flattened by index, as in `"meta.labels.0"`, is not read as a label.
- **Cause:** `JsonLinesParser` looks for members at or above the label's path, and not below it.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/flattened-label-list-is-ignored`, which is expected to fail.
