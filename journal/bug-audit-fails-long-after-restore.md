# audit-fails-long-after-restore

- **Found by:** a tester, a model.
- **Showed as:** **Open.** After a completed restore and the replacement of a coordinator's disk, `audit --access` exits with 3 while a worker is down.
- **Cause:** The markers of `WorkerCopies` are local to a coordinator.
- **Fix:** None was built, for lack of time. The markers need to be copied with the records.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
