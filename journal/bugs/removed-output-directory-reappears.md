# removed-output-directory-reappears

- **Found by:** a tester, a model.
- **Showed as:** An output directory that `commitJob` had renamed or deleted came back empty, so the next run failed with "already exists".
- **Cause:** No entry recorded the deletion of the directory itself, and the commit always created it.
- **Fix:** The committer's task reports a deletion with an empty path. The commit then does not create the directory, and removes it if it is empty.
- **Test:** `TaskEnvironmentTest.committerMovesTheOutputDirectory`, seen to fail without the fix.
- **Cost:** A commit record of catalog format 5 may hold that entry.
