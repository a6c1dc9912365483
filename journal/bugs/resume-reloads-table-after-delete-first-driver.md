# resume-reloads-table-after-delete-first-driver

- **Found by:** an independent tester, a model.
- **Showed as:** A resume appended a table's rows again, because an earlier driver had deleted and rewritten the load's input.
- **Cause:** A driver of one job got no completion marker, although it deletes its output first.
- **Fix:** The load is [reused or refused](resumed-chain-repeats-database-inserts.md). A marker for the earlier driver was tried, and [undone](resume-skips-delete-first-driver.md).
- **Test:** `ResumeSideEffectsTest.loadOfAFailedDriverIsReusedIfItsInputHasTheSameContentAndRefusedOtherwise` failed with the fix disabled.
- **Cost:** None.
