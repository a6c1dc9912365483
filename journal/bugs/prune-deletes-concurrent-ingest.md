# prune-deletes-concurrent-ingest

- **Found by:** a tester (a model).
- **Showed as:** A file that was ingested during an `ingest --replace --prune` was deleted, with no line that named it.
- **Cause:** The guard and the report used a listing from before the scan, and the publication deleted whatever was there by then.
- **Fix:** The publication names the files that it expects to delete, and the catalog refuses it if there is another.
- **Test:** `WithheldFieldTest.aPruneDeletesNoFileThatWasAddedMeanwhile`.
  What is new there failed without the fix.
- **Cost:** The log record holds the pruned paths.
