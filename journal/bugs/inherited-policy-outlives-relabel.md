# inherited-policy-outlives-relabel

- **Found by:** a tester (a model) of the core.
- **Showed as:** An ingest without `--policy` overlapped a `relabel --policy` that made a column sensitive. Both succeeded, and
  the new file's 20,000 values of that column left.
- **Cause:** The ingest read the policy once, and its publication did not check it. A relabel likewise listed its files once.
- **Fix:** `Publish.expected_policy_hashes` makes the catalog refuse the ingest once a file below the inherited directory has
  another policy. After its publication, a relabel also relabels the files that were added meanwhile under a policy that it replaced.
- **Test:** `DictionaryChangeTest.ingestFailsWhenInheritedPolicyChanges` and `relabelIncludesFileIngestedConcurrentlyUnderEarlierPolicy`,
  seen to fail without the fix.
- **Cost:** The overlapped ingest must be repeated. Its publication reads the metadata of the dataset's files. A relabel that
  needs a second pass prints the withheld shares of that pass only.
