# export-drops-empty-directories

- **Found by:** a tester, a model.
- **Showed as:** The target of `export` lacked the source's empty directories.
- **Cause:** The client listed only files.
- **Fix:** The commit creates the empty directories before its rename, and when it completes an interrupted one.
- **Test:** `WorkerIngestTest.exportKeepsEmptyDirectories`; empty directories in an interrupted rename have no test. It was not run without the fix.
- **Cost:** A new field, `ExportStep.empty_directories`.
