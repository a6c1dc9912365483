# reference-side-files-collide-between-processes

- **Found by:** the test suite.
- **Showed as:** Under `--reference`, a job of a batch lost the link to its side file, or found that of another job.
- **Cause:** The lock of the working directory excluded only threads, and more drivers now have their own process.
- **Fix:** `WorkingDirectoryLock` also locks a file in the temporary directory.
- **Test:** `JobWiringTest.onlyUnprovenRowsAndMappersStayInside` and `wiringOverIngestedFiles`. Both failed without the fix.
