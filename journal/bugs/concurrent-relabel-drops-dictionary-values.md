# Concurrent relabel drops dictionary values

- **Found by** a tester, which is a model; its part was earlier suspicions.
- **Symptom.** A plain `relabel` that lost against a stricter one had already erased that one's values.
- **Cause.** It removed every segment of the content that it had not written.
- **Fix.** A `relabel` without a correction removes nothing, and a correction names the version that it was computed
  from.
- **Test.** `DictionaryChangeTest.aRelabelKeepsTheValuesOfAConcurrentStricterOne`; `LabelModelTest`.
- **Cost.** None.
