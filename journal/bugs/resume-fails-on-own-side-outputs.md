# resume-fails-on-own-side-outputs

- **Found by:** an independent tester, a model.
- **Showed as:** After a correction, a resumed job failed on the file that its earlier job had written to an absolute `MultipleOutputs` path.
- **Cause:** Only the earlier job's output directory was replaced.
- **Fix:** The submission removes the files that the earlier job created where there was none, and the new job's failure restores them. Not fixed: a driver that renames later outputs over its first job's directory still fails with "already exists".
- **Test:** `ResumeSideEffectsTest.resumeReplacesTheFilesThatTheEarlierJobCreatedElsewhere` failed without the fix.
- **Cost:** Those files are absent while the new job runs.
