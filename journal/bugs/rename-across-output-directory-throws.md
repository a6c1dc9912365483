# rename-across-output-directory-throws

- **Found by:** a lead of a tester or reviewer, which a developer reproduced; all are models.
- **Showed as:** A task's rename into or out of its output directory threw `PathExistsException` at an existing file, where HDFS returns false.
- **Cause:** That rename is a copy.
- **Fix:** It tests the destination first.
- **Test:** `TaskEnvironmentTest.renameOntoAFileAcrossTheOutputDirectoryReturnsFalse` failed without the fix.
- **Cost:** None.
