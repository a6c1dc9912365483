# denied-attempt-writes-one-row

- **Found by:** `RepeatedTaskTest.jobFailsRatherThanRepeatItsOwnStatements`, once, in a full test run.
- **Showed as:** After a leader change the job failed as it should, but the first row of the repeated task was in the table twice.
- **Cause:** Inferred from the code, not reproduced. A cancellation denies the permit, which wakes the task, and then both
  threads call `Attempt.abort`. The task's call could return before the other thread had cancelled the execution, so one
  statement ran.
- **Fix:** `abort` is synchronized, so the execution is cancelled when any call returns.
- **Test:** The test that found it. It hits the race rarely, so a pass does not prove the fix.
- **Cost:** None.
