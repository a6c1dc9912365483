# synced-driver-stream-shows-old-file

- **Found by:** an independent tester, a model.
- **Showed as:** A job read the previous version of a file that its driver had overwritten and synced, but not yet closed.
- **Cause:** `hsync` only set a flag.
- **Fix:** A submission, or the driver's own `open`, publishes each synced stream, which continues in a copy.
- **Test:** `ResumeInterruptionTest.jobReadsASyncedStreamAndEndOfADriverClosesItsConnections`. Only the tester's script was seen to fail without the fix.
- **Cost:** One copy of the file for each such submission. A file that the driver has renamed while it is open still appears only when it is closed.
