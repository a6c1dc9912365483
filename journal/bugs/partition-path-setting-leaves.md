# Paths left in settings

- **Found by.** A tester, a model, whose part was earlier suspicions.
- **Symptom.** Paths with `=`, `,`, braces or `hdfs://` were in an untrusted worker's heap.
- **Cause.** The check listed the forms of paths.
- **Fix.** It now lists the slashes that are no paths: dates, their patterns, time zones and units. A relative name without a
  slash cannot be told from a word.
- **Test.** `SentTextsTest.settingWithALabeledValueOrAPathStaysInside`.
- **Cost.** A mapper with another slash in a setting, as in `and/or`, stays inside.
