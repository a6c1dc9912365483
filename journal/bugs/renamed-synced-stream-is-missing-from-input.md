# renamed-synced-stream-is-missing-from-input

- **Found by:** a tester, a model.
- **Showed as:** A driver's synced, renamed and open file was missing from its job's input.
- **Cause:** A rename made `DriverStream` forget its path.
- **Fix:** The stream follows the rename, and keeps its path if that fails.
- **Test:** `ResumeInterruptionTest.jobReadsASyncedStreamThatWasRenamed` failed without the fix.
- **Cost:** None.
