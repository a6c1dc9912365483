# failed-job-publishes-partial-side-output

- **Found by:** an independent tester, a model (earlier suspicions).
- **Showed as:** A failed job left 400 of 1,000 lines in a file outside its output directory.
- **Cause:** `cleanup` closes the stream while the exception unwinds, and nothing removed the file.
- **Fix:** The record that ends a failed or killed job removes the files that its tasks published, and restores those that they overwrote or deleted. Such a file is still visible between its `close` and that record: hiding it would break the documented "written at once".
- **Test:** `ResumeSideEffectsTest.failedJobLeavesNoFileOutsideItsOutputDirectory`, `WriterFencingTest.killedJobLeavesNoneOfItsFilesAndRestoresThoseThatItReplaced`
- **Cost:** A diagnostic file that a failing task writes to the cluster is removed too.
