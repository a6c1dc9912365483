# audit-fails-long-after-restore

- **Found by:** a tester, a model.
- **Showed as:** After a completed restore and the replacement of a coordinator's disk, `audit --access` exited with 3 while a worker was down.
- **Cause:** The markers of `WorkerCopies` are local to a coordinator.
- **Fix:** `link open` records in the catalog that every coordinator has read every worker. A new disk then gets those records from its peers.
- **Test:** `RestoreTest.linkOpenProtectsTheDataOfUnrepeatedChanges`. It was not run without the fix; the tester's script failed without it, and passes now.
- **Cost:** One catalog setting. If `link open` could not read a node, a new disk must still read each worker once.
