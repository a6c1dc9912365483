# new-file-counts-as-repeated-relabel

- **Found by:** a tester, a model.
- **Showed as:** The ingest of a new file counted as the repetition of a lost relabeling, and the renamed original left.
- **Cause:** `LostChanges` compared paths as they were logged.
- **Fix:** A repetition must name the file's current path, and follow the repetition of each rename that had preceded the change. A rename must have the same target.
- **Test:** `LostChangesTest.newFileAtThePathOfARenamedOneRepeatsNothing` and `purgeCountsOnlyAfterTheRenameThatPrecededIt`, which failed with the fix disabled.
- **Cost:** None.
