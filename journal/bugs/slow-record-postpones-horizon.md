# slow-record-postpones-horizon

- **Found by:** CI, once.
- **Showed as:** `WallClockTest.stepAcrossAFailoverExpiresNothing` waited 40 s in vain for the horizon to move.
- **Cause:** `StorageManager` counted the period until the next horizon record from the end of an append, and not from the
  time that the record was computed for. Time that passed during the append, here the test's step of six minutes, was lost,
  so the next record came a minute later. CI kept no log, so this is inferred from the code; the new test forces that order.
- **Fix:** The period starts at the time that the record was computed for. The failed test is unchanged.
- **Test:** `WallClockTest.slowHorizonRecordDoesNotPostponeTheNext`, which failed without the fix.
- **Cost:** None.
