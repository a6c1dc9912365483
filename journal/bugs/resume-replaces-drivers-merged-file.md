# resume-replaces-drivers-merged-file

- **Found by:** an independent tester, a model.
- **Showed as:** A resumed driver that had archived its input replaced the file that it had merged or copied with a partial or empty one.
- **Cause:** `ConsumedInputGuard` protected a driver's own files only if it had no job, and no local file. A job passed while any input remained.
- **Fix:** Once input is consumed, every file that an earlier call left is protected, in the cluster or local. A job is refused if its input paths cover a consumed file, or if it repeats an output without a new file.
- **Test:** `ResumeTest.driverThatChangesFilesFinishesOrIsRefusedWithoutAChange` failed without the fix.
- **Cost:** Such a driver also fails before it rewrites its own marker, checkpoint or log; it may append to a local one.
