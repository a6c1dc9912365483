# resume-reloads-table-after-delete-first-driver

- **Found by:** an independent tester, a model.
- **Showed as:** A resume appended a table's rows again, because an earlier driver had deleted and rewritten the load's input.
- **Cause:** A driver of one job got no completion marker, although it deletes its output first.
- **Fix:** It gets one. If it is recalled anyway, the load is [reused or refused](bug-resumed-chain-repeats-database-inserts.md).
- **Test:** `ResumeTest.driverThatDeletesItsOutputFirstIsSkipped` failed with the fix disabled.
- **Cost:** None.
