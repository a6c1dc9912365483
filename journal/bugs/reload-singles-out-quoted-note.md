# reload-singles-out-quoted-note

- **Found by:** a tester, a model.
- **Showed as:** A reload that came with a new label sent a block again, less exactly the one rare quoted note that showed the name.
- **Cause:** The labeler dropped the withheld fields of a record that it left out for its shape, so the comparison with the earlier version missed the match.
- **Fix:** The labels list those fields apart, and both comparisons read them.
- **Test:** `WithheldFieldTest.aReloadDoesNotSingleOutARecordThatItLeavesOut`. It was seen to fail without the fix.
- **Cost:** None.
