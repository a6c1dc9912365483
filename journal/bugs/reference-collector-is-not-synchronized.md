# reference-collector-is-not-synchronized

- **Found by:** a lead of a tester or reviewer, which a developer reproduced; all are models.
- **Showed as:** Under `MultithreadedMapRunner` the reference failed with `ArrayIndexOutOfBoundsException` while it sorted.
- **Cause:** The threads shared its serialization buffer.
- **Fix:** `TaskOutput.collect` is synchronized.
- **Test:** `ReferenceSemanticsTest.multithreadedMapRunnerLosesNoRecord` failed without the fix.
- **Cost:** None.
