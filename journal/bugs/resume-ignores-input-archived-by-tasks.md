# resume-ignores-input-archived-by-tasks

- **Found by:** an independent tester, a model.
- **Showed as:** A resume replaced a report with an empty one, after the map tasks of a later driver had archived its input.
- **Cause:** A call's record had only the driver's own changes and its jobs' output directories, so the move counted as a user's.
- **Fix:** The catalog keeps the earlier state of each path that a job's tasks change, and the call's record includes those changes. `InterruptedCalls` adds them for a command that was killed.
- **Test:** `ResumeSideEffectsTest.inputThatTasksHaveArchivedRecallsNoDriverWithOrWithoutAJob` failed without the fix.
- **Cost:** One more request for each such path at the end of a driver.
