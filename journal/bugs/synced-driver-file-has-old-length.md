# synced-driver-file-has-old-length

- **Found by:** a tester, a model; a developer, a model, confirmed it on a cluster.
- **Showed as:** A `SequenceFile.Reader` on a driver's own synced, open file missed the records of the latest sync, with no error.
- **Cause:** Only `open` [published synced content](synced-driver-stream-shows-old-file.md), and the reader takes the file's length first.
- **Fix:** The file's status and its directory's listing publish it too.
- **Test:** `ResumeInterruptionTest.jobReadsASyncedStreamAndEndOfADriverClosesItsConnections` failed without the fix.
- **Cost:** One copy of the file for each such call that follows a sync, until [a later fix](listing-rewrites-synced-stream.md).
