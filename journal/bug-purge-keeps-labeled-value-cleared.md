# purge-keeps-labeled-value-cleared

- **Found by:** an independent tester, a model, by reading. A developer (a model) reproduced it.
- **Showed as:** One ingest had a name labeled in a `public` column of one file, and unlabeled in another. After a purge of the
  second file, another subject's note with that name still left.
- **Cause:** `ValueCollector` drops such a value, and nothing records which file was the reason. Replacing that file has the same effect.
- **Fix:** **Open.** `relabel` of the remaining files adds the value. Deciding for each file alone removes the dependency, and was
  measured. It changed nothing on the benchmark's encounters. On Synthea's conditions in files of 50 rows, with 2% of the rows labeled,
  13 of 41 diagnosis codes entered the dictionary instead of none, and 44% of the rows lost a field instead of 14%. The alternative is to
  read all remaining files with a label column again after each purge and each replacement; that was not built.
- **Test:** `OpenBugTest` runs its script.
- **Cost:** None.
