# process-restart-repeats-mapper-rename

- **Found by:** an independent tester, a model.
- **Showed as:** A reducer's temporary file restarted a job, whose mappers then failed to archive their input again.
- **Cause:** The rollback kept renames.
- **Fix:** That of [task-retry-destroys-rotated-file](task-retry-destroys-rotated-file.md).
- **Test:** `WriterFencingTest.retryFindsTheFilesThatItsEarlierAttemptRotatedOrSwapped` failed without the fix.
- **Cost:** None.
