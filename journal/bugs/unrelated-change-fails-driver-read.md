# unrelated-change-fails-driver-read

- **Found by:** an independent tester, a model.
- **Showed as:** A driver could not open an unchanged file after another client had moved a file that the driver had only listed, in another directory.
- **Cause:** `ReadSet` required every file that was listed below the same top-level directory to be current.
- **Fix:** It requires that of the opened files, and of the listed ones in the directory of the file that is being opened.
- **Test:** `ResumeInterruptionTest.readerFailsWhenRenamesSwapItsDirectory`. Only the tester's script was seen to fail without the fix.
- **Cost:** A change of a file that the driver has opened still fails its next read below the same top-level directory.
