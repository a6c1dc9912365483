# empty-catalog-with-new-workers-leaks

- **Found by:** an independent tester, a model.
- **Showed as:** The coordinators and three of four workers started with new disks before the restore. An ingest succeeded against the empty dictionary, and a labeled name left.
- **Cause:** Only the worker with the earlier disk refused the empty catalog, and the others sufficed for a write.
- **Fix:** That worker reports `has_other_catalog`, and the leader refuses to declare or publish an ingest until it has been silent for 60 s.
- **Test:** `CatalogIncarnationTest.workersServeNoEmptyCatalog`, which failed without the fix. The tester's script passes.
- **Cost:** A worker that is started with another cluster's disk stops all ingests until it is stopped.
- **Not covered:** If no worker with an earlier disk runs, the cluster looks new. The empty catalog still has the untrusted pool delete its blocks.
