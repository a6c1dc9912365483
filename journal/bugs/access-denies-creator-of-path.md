# access-denies-creator-of-path

- **Found by:** a tester, a model.
- **Showed as:** `FileSystem.access` and `fs -test -w` denied a directory that the caller had just created.
- **Cause:** Hadoop's default compares the login name with the owner, which is the certificate's name.
- **Fix:** `access` only requires that the path exists, in `FileSystem` and `FileContext`, since permissions are never checked.
- **Test:** `CordonFileSystemTest.pathBelowTheWorkingDirectoryCanBeConcatenatedAndItsCreatorHasAccess`.
- **Cost:** None.
