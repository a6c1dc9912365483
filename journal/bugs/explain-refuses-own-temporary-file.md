# explain-refuses-own-temporary-file

- **Found by:** an independent tester, a model.
- **Showed as:** `explain` failed when a driver deleted its own temporary directory, or a file that it had written with `Files.copy`.
- **Cause:** [`DryRunGuard`](explain-deletes-local-input.md) took no directory and no target of a copy for the driver's own.
- **Fix:** It records the target of a copy, and permits the removal of a directory that holds no earlier file.
- **Test:** `DryRunGuardTest.directoryIsRemovableWhileItHoldsOnlyTheDriversOwnCopy`.
- **Cost:** An explained driver can remove an earlier directory that holds no file.
