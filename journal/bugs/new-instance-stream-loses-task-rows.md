# new-instance-stream-loses-task-rows

- **Found by:** a tester, a model.
- **Showed as:** A mapper left an HDFS stream of `FileSystem.newInstance` open. The job succeeded with empty files.
- **Cause:** `FileSystemScope` closed only the cache entries whose `unique` field was zero.
- **Fix:** It records every key that the task creates.
- **Test:** `TaskExitTest.scopeClosesANewInstanceOfAFileSystem`. It failed with the earlier `cordon-jvm`.
- **Cost:** None.
