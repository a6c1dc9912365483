# cache-file-read-missing-from-access-log

- **Found by:** an independent tester, a model (operator's tools).
- **Showed as:** A job's cache file had no access record.
- **Cause:** The record listed only the manifest's files.
- **Fix:** A report's input paths include its cluster side files.
- **Test:** `SubmissionTest.archiveIsOnTheClassPathAndInTheAccessLog`
- **Cost:** None.
