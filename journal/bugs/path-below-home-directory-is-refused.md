# path-below-home-directory-is-refused

- **Found by:** a tester, a model.
- **Showed as:** `getWorkingDirectory() + "/rows"` failed with "Wrong FS: cordon://rows".
- **Cause:** The root prints as `cordon:/`, so the appended name became a host.
- **Fix:** The file systems return a root that prints as `cordon://`. HDFS's `/user/NAME` was rejected, since it would silently move every relative path of an existing script. `Job.getWorkingDirectory()` parses the text again, so it still prints `cordon:/`.
- **Test:** `CordonFileSystemTest.pathBelowTheWorkingDirectoryCanBeConcatenatedAndItsCreatorHasAccess`.
- **Cost:** None.
