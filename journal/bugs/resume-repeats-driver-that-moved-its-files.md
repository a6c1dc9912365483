# resume-repeats-driver-that-moved-its-files

- **Found by:** an independent tester, a model.
- **Showed as:** A resume called a succeeded driver again that had renamed its output over its input, or had archived its input. A day counted twice, and a report became empty.
- **Cause:** A driver of one job without side effects got no completion marker. A marker also kept a directory's listing from before the driver's own changes.
- **Fix:** A driver that changes any cluster file gets a marker, in which a listing that only the driver has changed has its final state. If it has moved or replaced its input, neither a query nor the date recalls it.
- **Test:** `ResumeSideEffectsTest.ownMovesOfADriverAreNoChangeOfItsInput` failed without the fix.
- **Cost:** Such a driver is not called again when only a database or a URL that it reads has changed.
