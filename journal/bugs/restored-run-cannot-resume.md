# restored-run-cannot-resume

- **Found by:** a tester, a model.
- **Showed as:** A backup was taken during a run. After its restore, every resume failed with "No intact replica" and exit status 3.
- **Cause:** The end of a driver's call deleted its partial records, which the backup named.
- **Fix:** Partial records stay until the run's records expire. A resume reads them only for a call without a final record. If a record that it needs is lost anyway, it calls no driver, names the record, and exits with status 1.
- **Test:** `ResumeInterruptionTest.endedCallKeepsItsPartialRecords` and `resumeCallsNoDriverIfARecordHasLostItsBlobs` failed without the fix.
- **Cost:** Each partial record is a small file for a week: about one for each deletion, replacement or rename by a driver.
- **Not covered:** A driver that ended after the backup is called again as an interrupted one is, and [fails before its own inserts](resume-after-restore-repeats-inserts.md).
