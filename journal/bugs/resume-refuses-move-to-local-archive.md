# resume-refuses-move-to-local-archive

- **Found by:** an independent tester, a model.
- **Showed as:** A resume refused a loader that archives each file with `FileUtils.moveFileToDirectory`. A regression of 4e8b8c8f.
- **Cause:** `DriverCalls` took the target directory for the overwritten path.
- **Fix:** For the `ToDirectory` methods of Commons IO, and Hadoop's copies into an existing local directory, it takes the entry with the source's name.
- **Test:** `DryRunGuardTest.copyToDirectoryOverwritesOnlyTheFileOfTheSameName` failed without the fix.
- **Cost:** None. A call with several sources still counts as overwriting the directory.
