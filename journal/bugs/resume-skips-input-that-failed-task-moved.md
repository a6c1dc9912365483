# resume-skips-input-that-failed-task-moved

- **Found by:** a tester, a model.
- **Showed as:** A mapper archived its input in `cleanup` after it had failed. The resumed job succeeded without that file.
- **Cause:** The catalog keeps that rename, but listed no path states for a failed job, so the resume saw no effect.
- **Fix:** For a failed or killed job it lists the paths that its tasks changed and that are still absent.
- **Test:** `ResumeSideEffectsTest.inputThatAFailedTaskHasMovedIsAnEffect`.
- **Cost:** None.
