# reload-singles-out-field-of-edited-record

- **Found by:** a developer (a model), by reading.
- **Showed as:** A reload that labels a value within the record that had shown it sends the column again, less that field.
- **Cause:** `MatchedFields` ignores a match with the own record unless the subject determines it, since equal texts of other records may rightly have left.
- **Fix:** For a scanned field without a subject, the text alone now counts. **A `public` field is still open**: the same rule would withdraw a column of codes at each reload wherever one row repeats its own sensitive value.
- **Test:** `WithheldFieldTest.aReloadDoesNotSingleOutAFieldThatItsOwnRecordLabels`, seen to fail without the fix, and `open-bugs/reload-singles-out-field-of-edited-record`, which is expected to fail.
- **Cost:** A changed block that showed an equal text in any record loses that column until a `relabel`.
