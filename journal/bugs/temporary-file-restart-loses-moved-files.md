# temporary-file-restart-loses-moved-files

- **Found by:** an independent tester, a model (scheduler and task fixes).
- **Showed as:** A job succeeded, but files that its tasks had moved were lost after it restarted in a process of its own.
- **Cause:** A regression: the rollback of a restarted job removed the files that it had published, and did not restore those that it had removed.
- **Fix:** The rollback also restores the files that the tasks deleted or moved.
- **Test:** `TaskEnvironmentTest.restartForALocalFileKeepsTheFilesThatATaskHasMoved`, which failed with the restoration disabled.
- **Cost:** None.
