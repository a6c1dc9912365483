# Relabel drops labeled public value

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** A plain `relabel` dropped a labeled value of a public column that another file held unlabeled.
- **Cause.** It replaced each content's segments by those of a scan of all files together.
- **Fix.** It only adds. An ingest also adds the values of the files that it skips. A value that one command saw
  unlabeled still does not enter by itself when that file is purged; a `relabel` or a repeated ingest adds it. Deciding
  for each file alone would put most dates and codes of small files into the dictionary.
- **Test.** `DictionaryChangeTest.aRelabelKeepsALabeledValueThatAnotherFileHoldsUnlabeled`.
- **Cost.** None.
