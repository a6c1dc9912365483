# touched-file-refuses-commit

- **Found by:** a tester, a model.
- **Showed as:** A client's `setTimes` on a file that a running job rewrote failed the commit with "another writer has written".
- **Cause:** `setTimes` creates a version, and `JobOutputs.validateUnchangedFile` compared versions (730a4382).
- **Fix:** It compares their blocks.
- **Test:** `ConcurrentOutputTest.commitReplacesAFileWhoseModificationTimeChanged`, seen to fail without the fix.
- **Cost:** None.
