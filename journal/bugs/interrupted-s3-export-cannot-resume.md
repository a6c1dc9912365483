# An export to S3 could not resume its rename

**Found by** a tester (a model), whose part was clients. After a kill the target kept a tenth of its files, with
`_SUCCESS`.

**Cause.** The commit took its own unfinished target for someone else's.

**Fix.** Where a rename is not atomic, a marker claims the target, a repetition moves the remaining files, and
`_SUCCESS` moves last. The commit has no deadline.

**Test.** `ExportDirectoryTest.completesAnInterruptedRenameAndMarksSuccessLast`. It was not run without the fix.

**Cost.** A resumed rename moves one file at a time.
