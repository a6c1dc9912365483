# Interrupted relabel drops dictionary values

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** An interrupted `relabel` under a laxer policy left the strict file without its values.
- **Cause.** Segments were removed before the files were published.
- **Fix.** The publication itself removes them, and keeps those of a content that any other path has, had or declared.
- **Test.** `DictionaryChangeTest.anInterruptedCorrectionRemovesNothing`; `LabelModelTest`.
- **Cost.** New fields of `Publish`.
