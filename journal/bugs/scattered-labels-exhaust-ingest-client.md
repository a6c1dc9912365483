# Labels in public columns exhausted the ingest's client

- **Found by** a tester (a model).
- **Showed as:** `OutOfMemoryError` for 600 files with 7,500 labeled values each, below a heap of 1.5 GB.
- **Cause:** The client held every file's candidates, cleared keys and remaining candidates at once.
- **Fix:** Workers store a file's candidates in a blob, and the client takes 2 million at a time. See [a large ingest](../large-ingest.md).
- **Test:** `ValueScanTest.onlyComparedFilesAreWitnessesAndEveryGroupKeepsItsEntries`.
- **Cost:** One more blob for each file with over 32 candidates, and each group reads the possible witnesses again. Files that the client itself reads keep their remaining candidates in its heap.
