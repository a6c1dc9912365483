# local-directory-as-side-file-fails

- **Found by:** a tester, a model.
- **Showed as:** `-files` or `-libjars` of a local directory failed with "is not a staged file". By reading, `addCacheFile` of one failed too.
- **Cause:** The client read each local or staged entry as one file.
- **Fix:** It uploads the tree under the hash of its names and contents, and packs a class path directory as a jar.
- **Test:** `SubmissionTest.localDirectoriesAreSideFilesAndClassPathEntries`. It was not run without the fix; a script showed the bug on the earlier build.
- **Cost:** None.
