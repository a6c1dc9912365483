# wrapped-splits-read-new-file-with-old-length

- **Found by:** an independent tester, a model (clients and connectors).
- **Showed as:** A map-side join read 1,001 of 1,500 rows of a file that was replaced during the submission.
- **Cause:** A split of an unknown class named no input file, so no version was checked.
- **Fix:** Such a job's inputs are all files that its listing saw, which also pins them for purges, audits and resumes.
- **Test:** `SubmissionTest.splitsOfAnUnknownClassAreComputedAgainWhenTheirFileIsReplaced`
- **Cost:** None.
