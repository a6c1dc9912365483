# directory-swap-mixes-versions

- **Found by:** an independent tester, a model (earlier suspicions).
- **Showed as:** One `fs -cat` printed files of two versions of a directory that two renames had swapped.
- **Cause:** `ReadSet` validated only files with a newer version number, and a rename keeps the numbers.
- **Fix:** Each file that was not part of a validation is validated. The directory's change stamp says whether the last listing still serves.
- **Test:** `ResumeInterruptionTest.readerFailsWhenRenamesSwapItsDirectory`
- **Cost:** One more catalog read for each file that is opened by name.
