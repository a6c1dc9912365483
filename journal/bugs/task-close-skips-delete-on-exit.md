# task-close-skips-delete-on-exit

- **Found by:** an independent tester, a model (scheduler and task fixes).
- **Showed as:** Paths that a task had marked with `deleteOnExit` still existed after it closed the file system.
- **Cause:** A regression: the marks moved to `OpenFiles`, which deleted them only at the end of the attempt.
- **Fix:** `TaskFileSystem.close` deletes the paths that were marked through it.
- **Test:** `TaskEnvironmentTest.closeOfAFileSystemDeletesItsMarkedPaths`, which failed with the fix reverted.
- **Cost:** None.
