# repeated-task-cannot-rename-its-file

- **Found by:** an independent tester, a model (core).
- **Showed as:** A repeated reducer renamed its report into its earlier attempt's, and 1,000 rows counted as 1,500.
- **Cause:** Only `create` ignored an earlier attempt's file.
- **Fix:** Before a retry's first read or change, the catalog removes the files and renamed directories of its task's earlier attempts. It restores what they deleted; renames of other files are not undone.
- **Test:** `WriterFencingTest.retrySeesNoneOfTheFilesAndRenamedDirectoriesOfItsEarlierAttempt`. It uses the new fields, so only the reproducer was seen to fail without the fix.
- **Cost:** None.
