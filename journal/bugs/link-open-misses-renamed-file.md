# link-open-misses-renamed-file

- **Found by:** a tester, a model.
- **Showed as:** A restore lost a relabeling and a rename. Only the rename was repeated, and the sensitive column left.
- **Cause:** `LostChanges` dropped a change whose path was absent.
- **Fix:** It applies the later renames to the path, and holds each result that exists.
- **Test:** `LostChangesTest.holdFollowsALaterRename`. It was not run without the fix; the tester's script failed without it.
- **Cost:** None.
