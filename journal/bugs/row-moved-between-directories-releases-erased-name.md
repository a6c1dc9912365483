# row-moved-between-directories-releases-erased-name

- **Found by:** a tester, a model.
- **Showed as:** After a purge, one reload moved a row from `open/` to `closed/`, and sent the erased name in its note.
- **Cause:** `MovedRows` shared kept fields only within a dataset.
- **Fix:** All files of a command share them.
- **Test:** `WithheldFieldTest.anErasedNameStaysWithheldWhereverTheReloadPutsIt`, seen to fail without the fix.
- **Cost:** Any command that changes more than one file labels the replaced files' changed blocks again. It was not timed.
