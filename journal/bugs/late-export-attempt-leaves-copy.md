# late-export-attempt-leaves-copy

- **Found by:** a model, by reading.
- **Showed as:** An attempt that stalled until after the export's commit created the hidden directory again, and left a file's copy there. A repeated commit then failed with "already exists".
- **Cause:** An attempt checked the target only before its copy.
- **Fix:** It checks again afterwards, and deletes the hidden directory if the target is final.
- **Test:** `ExportDirectoryTest.attemptThatResumesAfterTheCommitLeavesNoCopy`, which failed without the fix.
- **Cost:** Two more status requests for each file. A worker that dies between the late copy and the check still leaves it.
