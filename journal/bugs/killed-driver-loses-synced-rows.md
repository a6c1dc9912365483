# killed-driver-loses-synced-rows

- **Found by:** a tester, a model.
- **Showed as:** After 100 calls of `hsync` and a signal, the driver's ledger did not exist.
- **Cause:** `hsync` only set a flag, for a publication when the driver read the file or ended.
- **Fix:** `hsync` and `hflush` publish a version. It reuses the earlier blobs, and a new blob absorbs those of up to twice its length, so n syncs store O(n log n) bytes where the earlier copy of the whole file would have stored O(n²). The publication expects the version that it replaces, so a writer whose file another has renamed or replaced fails, as on HDFS. The lazy publication is deleted.
- **Test:** `ResumeInterruptionTest.syncedRowsSurviveTheirCommand`, and `CordonFileSystemTest.eachSyncPublishesAllBytesInFewBlobsUntilAnotherWriterTakesTheFile`.
- **Cost:** A sync is one blob write, one lookup and one Raft entry. Each version stays in the catalog until the stream is closed and the grace period has passed. A task's `hsync` still stores nothing.
