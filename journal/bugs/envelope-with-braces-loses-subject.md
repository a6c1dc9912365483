# envelope-with-braces-loses-subject

- **Found by:** a tester (a model) of ingest and labeling.
- **Showed as:** The `match_words` surname of a JSON Lines record within `Message(headers={'retry': 1}, body='{...}')` or
  `{"topic": "v", "value": {...}}` left in its subject's other notes.
- **Cause:** Only the object at a line's first brace was read as a record.
- **Fix:** `Fragments.readEnvelopedRecords` also reads each inner object that has the subject column as a record, if
  the line is malformed or has no column that the policy names.
- **Test:** `ExcludedValueTest.keepsSubjectOfRecordInPrintedEnvelope` and `keepsSubjectOfRecordInJsonEnvelope`; their five new cases
  failed without the fix.
- **Cost:** Such a line is read once more for each level of nesting.
