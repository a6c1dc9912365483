# more-records-refused-as-second-header

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** Valid files were newly refused for `UNKNOWN,culture,negative`, a rule of `=`, a change of ward, or a record of words beside a sparse one.
- **Cause:** The wider rules for renamed headers.
- **Fix:** A marker such as `UNKNOWN` names no numeric column, a header needs a letter, and both columns must change their word counts.
- **Test:** `HeaderEvidenceTest.acceptsLineWithoutNumbersAmongRecords`, seen to fail without the fix.
- **Cost:** None measured.
- **Not covered:** The record of only new words has the structure of a header, and needs `single_header`; see `one-data-row-refuses-valid-file.md`.
