# resume-repeats-driver-append

- **Found by:** a model, by reading. A developer, a model, reproduced it.
- **Showed as:** A driver of one job succeeded and appended a line to a local file. A resume with nothing changed appended it again. The same would follow a restore that had lost the record of any driver's call.
- **Cause:** Only SQL, subprocesses and requests counted as a driver's writes outside the cluster.
- **Fix:** An append counts too, except by a logging library or to a device. The driver is then skipped while all that it used is unchanged. After a restore, its append to a file that is not empty is refused. As with an `INSERT`, a driver that is called again after a failure or a change appends again.
- **Test:** `ResumeSideEffectsTest.driverThatAppendsToALocalFileIsCalledAgainOnlyIfAFileOfItsLibraryChanges` and `SqlChangesTest.appendIsRefusedAfterARestoreUnlessTheFileWasEmpty` failed without the fix. The restore was not run on real processes.
- **Cost:** After a restore, a driver that appends to a log without a logging library needs a new run, or an empty log.
