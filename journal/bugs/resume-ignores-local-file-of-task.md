# resume-ignores-local-file-of-task

- **Found by:** a model, by reading. A developer, a model, reproduced it.
- **Showed as:** **Open.** A reducer reads a rate from a local file. After a correction of that file, a resume succeeds and keeps the old output.
- **Cause:** Only the cluster paths that tasks read are recorded. The same holds for tables and URLs.
- **Fix:** Three ways were considered, and not built. To run every such job again would repeat unchanged jobs, and refuse those that write to a database. To compare the files that settings name would do the same to a job that writes such a file. To record each path's state would need new task messages, a new catalog format and a check on each worker, and would still miss tables.
- **Test:** `OpenBugTest` runs its script, and expects it to fail. It passes with `CONTROL=1`.
- **Cost:** None.
