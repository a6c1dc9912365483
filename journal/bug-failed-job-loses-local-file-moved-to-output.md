# failed-job-loses-local-file-moved-to-output

- **Found by:** a tester, a model.
- **Showed as:** A mapper moved a local file into the output directory, the reducer failed, and no copy was left.
- **Cause:** The local deletion is permanent, and a failed job discards its private output directory.
- **Fix:** Open. Four designs were checked against the code and rejected; none was built.
  - Publishing the task's files at the failure shows partial output, and a task that fails after the move has stored none.
  - Refusing the move fails jobs that succeed today, and misses a copy that a separate deletion follows.
  - Deferring the deletion needs the task's worker after the commit, and later tasks would find the file.
  - A recovery directory outside the output remains possible. It needs an upload before each external deletion, a cleanup after a success, and lineage for `purge`.
- **Test:** `open-bugs/failed-job-loses-local-file-moved-to-output`, expected to fail.
- **Cost:** None.
