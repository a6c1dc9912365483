# cancelled-attempt-overwrites-file

- **Found by:** an independent tester, a model (faults under load).
- **Showed as:** A paused reducer continued after its job had succeeded, and replaced a complete file with a truncated one.
- **Cause:** Nothing named the attempt behind a change, and an aborted attempt's `cleanup` closed its stream.
- **Fix:** Each change carries its task and the scheduler's task ID, which grows across leaders. The catalog refuses an ended job and a lower ID. An aborted attempt cannot use files at all.
- **Test:** `WriterFencingTest.refusesAnEarlierAttemptAlsoAfterASnapshotAndEveryAttemptOfAnEndedJob`. It uses the new fields, so only the reproducer was seen to fail without the fix.
- **Cost:** Catalog format 4.
