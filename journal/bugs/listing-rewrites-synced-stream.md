# listing-rewrites-synced-stream

- **Found by:** a tester, a model.
- **Showed as:** A driver that synced a log of 40 MB in 400 steps, and listed its directory after each, exceeded a timeout of 70 s.
- **Cause:** Since [an earlier fix](synced-driver-file-has-old-length.md), each status or listing published the stream, which copies the whole file.
- **Fix:** Only a stream's first status or listing publishes it. Later ones report the synced length; an `open`, a rename or a submission publishes the content.
- **Test:** `ResumeInterruptionTest.jobReadsASyncedStreamAndEndOfADriverClosesItsConnections`, with a new check of the modification time, failed without the fix. The tester's script passes.
- **Cost:** Each `open` that follows a sync still copies the file.
