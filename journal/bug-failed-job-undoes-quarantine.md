# failed-job-undoes-quarantine

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** **Open.** A mapper renames a malformed input away and fails. The rename is undone, so each retry by its driver fails too, where the reference succeeds.
- **Cause:** A regression: the rollback of a failed job now undoes renames.
- **Fix:** None was tried. Keeping renames while new files are removed caused [a loss](bug-task-retry-destroys-rotated-file.md), which is worse than this error, so the change stays. A fix could keep a rename whose source the job did not write again.
- **Test:** `OpenBugTest` runs its script, and expects it to fail.
- **Cost:** None.
