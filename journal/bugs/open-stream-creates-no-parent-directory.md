# open-stream-creates-no-parent-directory

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** With `published/MANIFEST` open, a rename into `published` made that a file, and discarded the manifest. A regression by [an earlier fix](unclosed-marker-misses-directory-rename.md).
- **Cause:** An open stream's directories did not exist until its close.
- **Fix:** They are created when the writer looks up, lists or renames one of them, or renames into one. A writer that reads its own unclosed file still gets an error.
- **Test:** `JobIdiomTest`, case `unclosed`; seen to fail without the fix.
- **Cost:** None.
