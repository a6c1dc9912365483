# resume-after-restore-repeats-driver-writes

- **Found by:** a tester, a model, by reading. A developer, a model, reproduced it.
- **Showed as:** A driver inserted 100 rows itself after a backup. After the restore, a resume exited with 0 and left 200.
- **Cause:** The restore had lost the record of the call, and only a job's write permit tested `Run.precedes_recovery`. A subprocess or an unrelated deletion of the driver also disabled that test.
- **Fix:** In such a run, `ReloadGuard` fails a driver before a subprocess, a request, or SQL that may change rows. Deletions are refused too, so that no table is left empty. A driver whose last recorded call has succeeded, and that every resume calls again, is exempt: it repeats its writes without a restore as well.
- **Not covered:** Writes that a resume does not observe. [Appends to local files](resume-repeats-driver-append.md) have a fix of their own.
- **Test:** `SqlChangesTest.changeOfRowsIsRefusedAfterARestore` and `commandIsRefusedAfterARestore` failed without the fix.
- **Cost:** Such a driver needs a new run even if it had never started, empties its table first, or runs a subprocess without effects. In any resume, a driver's first such change lists the runs once.
