# serial-restart-keeps-side-files

- **Found by:** a developer, a model, by reading.
- **Showed as:** After the restart that runs all reducers in one task, reducer 1's file outside the output directory existed twice.
- **Cause:** A retry undid only the changes under its own task ID, and that one task has the ID of reducer 0.
- **Fix:** An attempt names the stages that it runs whole. The catalog undoes all of their tasks in one step before `setupJob`, and refuses their earlier attempts.
- **Test:** The reduce case of `TaskEnvironmentTest.tasksThatTakeTheNextFreeNameWriteOneFileEach` found three files without the fix. `WriterFencingTest.attemptThatRunsAWholeStageUndoesAndSupersedesItsTasks` failed too.
- **Cost:** One more log record for each attempt of a job with its own committer.
