# explain-refuses-lock-file

- **Found by:** an independent tester, a model.
- **Showed as:** `explain` refused a driver that only locks a non-empty file, or deletes an empty marker. A regression of 4e8b8c8f.
- **Cause:** Opening a file for update counted as both its read and its overwriting, and an empty file counted as input.
- **Fix:** Unless the call truncates, the check precedes each write through a channel or a `RandomAccessFile` instead. A write-only channel is no read, and an empty file no input.
- **Test:** `DryRunGuardTest.lockFileMayBeOpenedForUpdate` and `earlierFileIsRemovableOnlyIfEmpty` failed without the fix.
- **Cost:** A lookup of the caller before each such write. One through `DataOutput` is not seen. A driver that writes to a non-empty lock file that it has opened for reading too is still refused, and log rotation [stays refused](local-log-or-pid-file-refuses-driver.md).
