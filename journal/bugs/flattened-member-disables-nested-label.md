# flattened-member-disables-nested-label

- **Found by:** a tester (a model).
- **Showed as:** One line with the flat member `"meta.labels"` made the ingest ignore the nested labels of all others, and 30 labeled diagnoses left.
- **Cause:** The path was bound to one spelling, and the absence of that member was an empty label. The subject had the same fault.
- **Fix:** When a record has a member that may lead to the label or the subject, `PathSpellings` collects the values under every spelling, also within a string of JSON.
- **Test:** `FlattenedPathTest.everySpellingIsTheLabel` and `everySpellingIsTheSubject`, for each pair of five spellings.
  What is new there failed without the fix.
- **Cost:** Such a record is parsed twice, and one with a flat member in a nested file stays inside. Other records pay one bit test for each member.
