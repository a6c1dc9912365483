# denied-attempt-writes-one-row

- **Found by:** `RepeatedTaskTest.jobFailsRatherThanRepeatItsOwnStatements`, once, in a full test run.
- **Showed as:** After a leader change the job failed as it should, but the first row of the repeated task was in the table twice.
- **Cause:** Inferred from the code, not reproduced. A cancellation denies the permit, which wakes the task, and then both
  threads call `Attempt.abort`. The task's call could return before the other thread had cancelled the execution, so one
  statement ran.
- **Fix:** Every call of `abort` cancels the execution before it returns.
- **Test:** `TaskRunnerTest.deniedAttemptWritesNothing` sets up the state between the other thread's two steps. The task wrote
  while only the first call cancelled.
- **Cost:** None.
