# A cohort left in a setting

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** Surnames joined without a separator, and birth dates under `common_values`, were in an untrusted worker's
  heap.
- **Cause.** The check matched only at token boundaries, and the dictionary held no common values.
- **Fix.** Common values are short values of the dictionary, and `JoinedValues` searches settings within tokens. That holds
  whatever the source of the setting. One date that the mapper parses or compares is not matched with common values, since
  every report date is a birth date; as the operand of a filter on a sensitive column it stays inside anyway. Joined values
  under 10 characters in all are not found.
- **Test.** `SentTextsTest.settingWithALabeledValueOrAPathStaysInside` and `reportDateLeavesAlthoughItIsSomeonesBirthDate`.
- **Cost.** A larger dictionary. A constant that equals a ZIP code, or a date that is only printed, may keep a job inside.
