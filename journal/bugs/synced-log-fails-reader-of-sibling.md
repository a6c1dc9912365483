# synced-log-fails-reader-of-sibling

- **Found by:** a tester (a model).
- **Showed as:** A driver that reads a directory fails while another syncs a file in it. Each `hflush` is also a replicated write, and slow.
- **Cause:** Each sync publishes a new version, which `ReadSet` takes for a replacement. It is a regression of the durable `hsync`, whose loss of rows was worse.
- **Fix:** A later sync, and the close, record the version of the stream's first sync, and `ReadSet` compares that. Appended bytes change nothing that a reader has seen.
- **Test:** `CordonFileSystemTest.syncsAndTheCloseOfAStreamFailNoReaderOfItsDirectory`, seen to fail without the fix.
- **Cost:** One field for each synced file. An `hflush` is still a replicated write.
