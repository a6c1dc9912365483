# Upgrade keeps weak entries of replaced files

- **Found by** a tester, which is a model; its part was operator's tools.
- **Symptom.** After the upgrade, identifiers and short values that only a replaced file of 0.1.0 held left in other
  tables.
- **Cause.** Its entries were kept, but did not say which are identifiers, stored short values under another key, and
  had no lengths of numbers.
- **Fix.** While such segments exist, the dictionary has markers under which the matcher decides identifiers by the
  text, probes the other key, and tries every length. The upgrade keeps the entries of a content that a deleted file
  had. The new spellings of a value whose file is gone cannot be derived from its hash, so the upgrade says how many
  such files there are.
- **Test.** `ReleasedClusterTest.releasedDirectoryOpensWhole` covers the identifiers; only the script covers short
  values and long numbers. The new assertions were not run on the earlier code.
- **Cost.** Such a cluster labels more slowly until those files are purged.
