# failed-job-loses-local-file-moved-to-output

- **Found by:** a tester, a model.
- **Showed as:** A mapper moved a local file into the output directory, the reducer failed, and no copy was left.
- **Cause:** The local deletion is permanent, and a failed job discards its private output directory.
- **Fix:** Partial. `moveFromLocalFile` and `copyFromLocalFile` with `delSrc` first store a copy below `/.cordon/recovery-JOB_ID`. A failure keeps it, as it keeps each file of a task that has written outside the cluster, and names the directory. The commit erases its versions, so a `purge` of the output misses nothing.
- **Still open:** `FileUtil.copy` with `deleteSource`, a copy that a separate deletion follows, and deleted rows. The cluster's file system does not see their source, and copying the whole output before each deletion would slow ordinary jobs. These designs were rejected by reading:
  - Publishing the task's files at the failure shows partial output, and a task that fails after the move has stored none.
  - Refusing the move fails jobs that succeed today.
  - Deferring the deletion, or keeping the source under another name, needs the job's outcome on the worker. A release carries none, also happens at a restart of the job, and misses a worker that is down.
- **Test:** `RepeatedTaskTest.localFileMovedToTheOutputDirectoryKeepsOneCopy`. Its case with a failing reducer fails without the fix. `open-bugs/failed-job-loses-local-file-moved-to-output` shows the separate deletion, and is expected to fail.
- **Cost:** Such a file is stored twice until the commit. After a failure its copy stays until a user deletes or purges it.
