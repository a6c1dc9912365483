# analyst-rename-changes-inherited-policy

- **Found by:** a tester (a model).
- **Showed as:** An analyst moved a public table into a partition of a patient table, and the next ingest there inherited its policy.
- **Cause:** Inheritance stopped at the nearest directory with an ingested file, and a rename kept a file's policy.
- **Fix:** All files below the dataset's root must have one policy, and one that was ingested in another dataset gives none. A release and a relabel without `--policy` keep the former paths.
- **Test:** `WithheldFieldTest.aMovedFileGivesNoPolicyToItsNewDataset`. Two earlier tests named the partition as the source of the policy, and now name the root.
  What is new there failed without the fix.
- **Cost:** Partitions with different policies, such as `table=wards` beside `table=visits`, need `--policy`. The listing no longer carries blocks, and has one entry for each directory and table.
