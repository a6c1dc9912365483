# json-in-printed-envelope-loses-subject

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** The surname of a JSON Lines record within `Row(value='{...}')` left in its subject's other notes.
- **Cause:** The fix for wrapped objects read the envelope as the record, so the record lost its subject and columns.
- **Fix:** `Fragments.readMembers` labels the values of both readings.
- **Test:** `ExcludedValueTest.keepsSubjectOfRecordInPrintedEnvelope`.
- **Cost:** Such a line is read twice.
