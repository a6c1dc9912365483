# client-pause-fails-file-tasks

- **Found by:** a model, by reading.
- **Showed as:** In a unit test, a pause of an hour in the client failed its ingest or export task with "no progress".
- **Cause:** `FileTaskDispatcher` measured the workers' silence on a clock that includes the client's own pauses.
- **Fix:** Its timeouts count at most 2 s of any pause.
- **Test:** the second case of `FileTaskDispatcherTest.taskThatHangsOnOneWorkerRunsOnAnother`, which failed without the fix.
- **Cost:** None.
