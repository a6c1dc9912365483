# task-sync-stores-nothing

- **Found by:** a developer, a model, by reading.
- **Showed as:** A reducer appended to a local file and synced the same rows to a ledger in the cluster. Its worker was killed, the job failed as it must, and the ledger lacked that reducer's rows.
- **Cause:** A task's `hsync` only flushed a buffer, although a failed job keeps the files of a task that has the write permit.
- **Fix:** Outside the output directory, `hsync` publishes the bytes as a change of the attempt, and so does `hflush` once the task has the permit. Without the permit every fault undoes the file, so `hflush`, which formats call often, stays a flush.
- **Test:** `RepeatedTaskTest.jobFailsRatherThanAppendToALocalFileAgain`, seen to fail without the fix.
- **Cost:** One replicated write and one catalog entry for each such call.
