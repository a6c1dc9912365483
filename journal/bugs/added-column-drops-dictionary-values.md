# Added column drops dictionary values

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** A reload that added a public column dropped a discharged patient's name from the dictionary.
- **Cause.** Any policy that seemed to label less removed all segments of all earlier versions.
- **Fix.** `PolicyCorrection` scans the new file under the earlier policy too, and removes only the difference, and
  nothing that other values may share. A policy that adds a column removes nothing.
- **Test.** `DictionaryChangeTest.aNewPolicyKeepsTheValuesOfEarlierVersions` and
  `aCorrectionRemovesOnlyTheValuesOfItsColumnThatNoEarlierVersionHeld`; `LabelModelTest`. `IngestTest` had asserted that a value
  of only an earlier version is removed, and now asserts that it stays.
- **Cost.** A correction scans twice and sanitizes twice, and may upload the first result. Wrongly labeled values that
  only earlier versions held stay until a purge.
