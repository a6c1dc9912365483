# resume-skips-driver-that-extends-its-log

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** A driver that rewrites its log was skipped, although the result of its subprocess had changed.
- **Cause:** A regression: the log counted as a replaced input.
- **Fix:** Only a file that was opened before a submission counts.
- **Test:** `ResumeTest.driverThatDeletesItsOutputFirstOrRewritesItsLogIsCalledAgain`. Only the tester's script was seen to fail without the fix.
- **Cost:** None.
