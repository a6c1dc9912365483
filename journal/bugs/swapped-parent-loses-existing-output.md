# swapped-parent-loses-existing-output

- **Found by:** a tester, a model.
- **Showed as:** A `commitJob` renamed the parent of its output directory away and back. The job succeeded, and the directory's earlier files were deleted.
- **Cause:** The first rename recorded their deletion (730a4382), and the second did not cancel it.
- **Fix:** A rename that creates the output directory loads its entries into the attempt's view, and cancels their deletion. Renaming an ancestor while a task's files are uncommitted throws, because a copy would lack later writes.
- **Test:** `TaskEnvironmentTest.parentRenamedAwayAndBackKeepsExistingOutput`, seen to fail without the fix.
- **Cost:** A task cannot rename an ancestor of its output directory before `commitTask`.
