# quoted-whole-line-skips-dictionary

- **Found by:** an independent tester, a model (labels).
- **Showed as:** A line that a spreadsheet had saved as one quoted field stayed inside, but notes with its name and MRN left.
  So it was for a JSON line that was encoded twice or printed by Python, and for the fields between two unquoted commas.
- **Cause:** The enclosed text was never parsed as a record, and the alignment assumed one defect.
- **Fix:** `BatchValues.addEnclosedRecord` parses it, also if empty fields pad the line to a valid record. `Fragments`
  restores the two JSON forms, and assigns a number or code between defects to each column that has its shape.
- **Test:** `ExcludedValueTest.valuesOfAWrappedRecordAreLabeled`; all 6 cases failed before the fix.
- **Cost:** A valid record whose only filled field looks like a whole record labels those pieces too.
