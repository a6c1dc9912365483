# reload-singles-out-field-of-edited-record

- **Found by:** a developer (a model), by reading.
- **Showed as:** A reload that labels a value within the record that had shown it sends the column again, less that field.
- **Cause:** `MatchedFields` ignores a match with the own record unless the subject determines it, since equal texts of other records may rightly have left.
- **Fix:** None is tried yet.
- **Test:** `open-bugs/reload-singles-out-field-of-edited-record`, which is expected to fail.
