# resume-recalls-jobless-driver-on-archived-input

- **Found by:** an independent tester, a model.
- **Showed as:** After a rebuild of the jar, a resume called a merging driver on a directory that a later driver had archived, and emptied its file.
- **Cause:** A file that a driver opened counted as its input only if a submission followed.
- **Fix:** Each file that a driver opens is its input, unless it rewrites that file and no job depends on it. A failed driver without a job's output may not replace its own files once that input is gone.
- **Test:** `ResumeSideEffectsTest.inputThatTasksHaveArchivedRecallsNoDriverWithOrWithoutAJob` failed without the fix.
- **Cost:** Such a driver fails after a change of its jar, also if it only reads, or if it is the one that copies the files to the archive.
