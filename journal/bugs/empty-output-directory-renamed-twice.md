# empty-output-directory-renamed-twice

- **Found by:** a tester, a model, as a lead.
- **Showed as:** Each reducer's rename of one empty directory in the output directory succeeded, and the directory remained.
- **Cause:** An attempt reported the files that it had deleted or moved, but no directories, so the commit saw no collision and removed nothing.
- **Fix:** An attempt reports directories too. Two deletions collide, which restarts the job with one task for all reducers, and the commit removes a deleted directory that is empty.
- **Test:** The case `empty-directory` of `TaskEnvironmentTest`.
- **Cost:** None.
