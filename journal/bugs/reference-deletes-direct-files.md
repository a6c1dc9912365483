# reference-deletes-direct-files

- **Found by:** a reviewer, a model.
- **Showed as:** The reference removed a failed job's whole new output directory, with the files that tasks had written there directly. Hadoop leaves those.
- **Cause:** A regression: map tasks began to commit under the algorithm 2, and their files had to go.
- **Fix:** `CommittedFiles` lists what each task's commit adds. A failure removes only that, and the directory if it is empty.
- **Test:** `ReferenceSemanticsTest.failedJobLeavesTheFilesThatItWroteDirectly` failed without the fix. `failedJobReportsItsCauseAndLeavesNoFiles` is unchanged.
- **Cost:** None.
