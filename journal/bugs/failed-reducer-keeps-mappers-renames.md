# failed-reducer-keeps-mappers-renames

- **Found by:** a tester, a model.
- **Showed as:** One task ran all mappers, which archived their inputs, and a reducer failed. The inputs stayed archived, so the next run wrote an empty output.
- **Cause:** A regression by [keeping a failed task's renames](failed-job-undoes-quarantine.md): nested tasks share the enclosing task's ID.
- **Fix:** If the committer or a finished nested task has renamed a file, the failure keeps no rename.
- **Test:** `TaskEnvironmentTest.failedReducerKeepsNoRenameOfTheMappersInItsCommittersTask`. It was not run without the fix; the tester's script now passes.
- **Cost:** In that case the failing task's own rename is undone too.
