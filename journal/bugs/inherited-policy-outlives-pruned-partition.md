# inherited-policy-outlives-pruned-partition

- **Found by:** a tester (a model) of the labeling fixes.
- **Showed as:** An ingest inherited a partition's policy while a reload with a stricter one pruned that partition. 20,000 sensitive values left.
- **Cause:** `Publisher.validatePolicyHash` passed for a directory without files.
- **Fix:** It refuses the publication then, whether the files were pruned, deleted or renamed.
- **Test:** `DictionaryChangeTest.ingestFailsWhenFilesOfInheritedPolicyArePruned`.
- **Cost:** The ingest must be repeated, even if the dataset's policy is unchanged.
