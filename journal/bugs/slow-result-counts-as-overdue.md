# slow-result-counts-as-overdue

- **Found by:** a model, when slow-link-keepalive-drops-group failed under load.
- **Showed as:** With `LINK_RATE=350kbit`, that script mapped 0 of 200,000 rows outside under `--placement untrusted`, after 62 s.
- **Cause:** The 60 s timeout of an offloaded task included its result's transfer. Also, a backlog that never decreased counted as activity, so its group was never suspended.
- **Fix:** A task is not overdue while the backlog that its group had at the timeout keeps arriving. Only a decrease counts as activity.
- **Test:** `FaultContainmentTest.forcedJobWaitsForAResultOnlyWhileItsBytesArrive` failed before each half of the fix. `laterResultsDoNotExtendTheTimeoutOfAStalledTask` bounds the wait.
- **Cost:** A forced job waits for a slow link; `auto` does not.
