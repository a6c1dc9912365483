# nested-json-values-lose-their-policy

- **Found by:** an independent tester, a model (labels).
- **Showed as:** Notes left with names that a JSON array or object held.
- **Cause:** Nested values had no column, so `match_words` and `subject` missed them, and the label `*` was ignored for them.
- **Fix:** They keep their column's keys. A record with a nested subject adds its own values under each nested value, and is searched for those of all subjects, also for later labels.
- **Test:** `ExcludedValueTest.nestedValuesKeepThePolicyOfTheirColumn`, `aNestedNameIsAnOwnValueOfItsRecord`
- **Cost:** Records with a nested subject lose fields that hold other subjects' own values.
