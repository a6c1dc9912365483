# Release during ingest skips withdrawal

- **Found by** a tester, which is a model; its part was labels.
- **Symptom.** A block stayed outside with a name that was labeled during its `release`.
- **Cause.** The dictionary's version was checked before the publication, and not for files that were current at the
  start.
- **Fix.** The catalog checks the version in the publication, and the client then starts another round.
- **Test.** `DictionaryChangeTest.aReleaseSanitizesEveryFileAgainstTheLastDictionary`.
- **Cost.** None.
