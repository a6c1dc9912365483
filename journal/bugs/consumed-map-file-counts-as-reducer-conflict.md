# consumed-map-file-counts-as-reducer-conflict

- **Found by:** a tester, a model.
- **Showed as:** After an external write, a job whose reducers each deleted one mapper's file failed with "two reducers changed the same file".
- **Cause:** Partition 0 reports the map tasks' files, which kept `follows_lookup` (730a4382), so they counted as its changes.
- **Fix:** They carry `from_map_task`, and that check omits them.
- **Test:** `TaskEnvironmentTest.consumedAndUnreadMapFilesDoNotConflictAfterAnExternalWrite`, seen to fail without the fix.
- **Cost:** A new field in the result of a reduce task.
