# resume-refuses-marker-or-log

- **Found by:** an independent tester, a model.
- **Showed as:** A driver that archives its input file by file could not continue if it first rewrote an empty `_RUNNING` marker. A regression of 4e8b8c8f.
- **Cause:** `ConsumedInputGuard` protected empty cluster files too.
- **Fix:** An empty file may be deleted or replaced by its own path.
- **Test:** The `marked` driver of `ResumeTest.driverThatChangesFilesFinishesOrIsRefusedWithoutAChange`. Without the fix, the test failed at an earlier assertion.
- **Cost:** One request before such a change. A rewritten local log [stays refused](local-log-or-pid-file-refuses-driver.md).
