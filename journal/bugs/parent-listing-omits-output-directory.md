# parent-listing-omits-output-directory

- **Found by:** a tester, a model.
- **Showed as:** A `commitJob` that globbed the parent of the output directory found no partition to move, and deleted its output. Renaming the parent returned false.
- **Cause:** `TaskFileSystem` passed operations on ancestors of the private output directory to the catalog alone.
- **Fix:** Listing, status, rename and deletion of an ancestor include the output directory, once the attempt has one. An ancestor that only this directory implies is created in the catalog when a change needs it.
- **Test:** `TaskEnvironmentTest.committerMovesTheOutputDirectory`, seen to fail without the fix.
- **Cost:** Renaming an ancestor copies the files of the output directory.
