# long-task-projects-finish-now

- **Found by:** an independent tester, a model (status page).
- **Showed as:** With one reducer of 48 s, the run was on time until its deadline passed.
- **Cause:** The model knows no single task's length.
- **Fix:** Once a task has run for longer than all projected work, and for 2 s, the verdict is unknown.
- **Test:** `ReportTruthTest.longTaskExceedsTheProjection`, `RunSummaryTest.exceededProjectionIsNoEvidence`. It uses a new field, so it could not be run without the fix.
- **Cost:** None.
