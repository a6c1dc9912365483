# concurrent-jobs-overwrite-free-name

- **Found by:** a tester, a model.
- **Showed as:** Two overlapping jobs that add to one directory chose the same unused name. Both succeeded, and the later commit replaced the file of the earlier one.
- **Cause:** Tasks see the directory as of the submission, and `JobOutputs.publishOutput` replaced and deleted files without comparing them with that state.
- **Fix:** The commit record keeps `follows_lookup`. If such an entry would replace or delete a file that another job or client has published since, the job fails and publishes nothing. `_SUCCESS`, a write without a lookup and a replacement of the whole directory are exempt.
- **Test:** `ConcurrentOutputTest`, seen to fail without the fix.
- **Cost:** The later job must run again, where Hadoop might have given it the next name. Earlier records have no such flag, and replay unchanged.
