# failed-rotation-loses-deleted-files

- **Found by:** a tester, a model.
- **Showed as:** A task deleted `/previous`, renamed `/current` to it, and failed. Some deleted files were lost, and `/previous` mixed two versions.
- **Cause:** A regression by [keeping a failed task's renames](failed-job-undoes-quarantine.md), which was decided for each file, and also kept the deletion of the target.
- **Fix:** A rename is undone if its source, its target or a directory above them replaces an earlier one.
- **Test:** `WriterFencingTest.failedRotationIsUndoneAsAWhole`, which failed without the fix.
- **Cost:** A malformed input that replaces an earlier one in quarantine returns to its path.
