# A non-ASCII file name failed in the POSIX locale

**Found by** a tester (a model), whose part was clients. The task threw `InvalidPathException`.

**Cause.** The JDK encodes file names in the process's locale.

**Fix.** Both launchers start nodes in `C.UTF-8`.

**Test.** `TaskEnvironmentTest.nodesEncodeFileNamesInUtf8`. It was not run without the fix.

**Cost.** A task's subprocess has that locale, unless the job sets one.
