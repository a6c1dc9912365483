# resume-skips-driver-after-http-get

- **Found by:** an independent tester, a model (the resume fixes).
- **Showed as:** A resume skipped a driver whose HTTP GET now gave another value.
- **Cause:** Caused by the fix of resume-empties-database-table: any request counted as a write, and a write allowed a marker despite an unverifiable read.
- **Fix:** `GET`, `HEAD` and more forms of queries are reads. Such a read prevents a marker, except where a subprocess or request would make a job with side effects run again: that job's rows could then be inserted twice, so the driver is skipped with it.
- **Test:** `ResumeSideEffectsTest.driverThatReadsAUrlOrASubprocessIsCalledAgain`; the reproducer was seen to fail without the fix.
- **Cost:** None.
