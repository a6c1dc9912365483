# An export succeeded with half of its files

**Found by** a tester (a model), whose part was clients. One worker had lost the shared mount.

**Cause.** The commit renamed its directory unchecked.

**Fix.** The commit gets every name and length, and compares them before and after the rename.

**Test.** `ExportDirectoryTest.commitsNoAbsentOrTruncatedFile`. It was not run without the fix.

**Cost.** Two listings of the export.
