# resume-deletes-files-of-succeeded-collector

- **Found by:** a tester, a model.
- **Showed as:** A recalled driver cleared the directory to which it had moved the inbox.
- **Cause:** Moved files were protected only if the driver had read them or had not finished.
- **Fix:** `OtherDrivers` refuses to delete a file that the run has moved and not created, unless its old path exists again.
- **Test:** In `ResumeChainTest`, `collected` and `moved` failed without the fix.
- **Cost:** Such a driver fails whenever it is recalled.
