# committer-loses-spooled-local-files

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** Local files that reducers had left for `commitJob` to upload were gone, and the job succeeded without them.
- **Cause:** A regression: each nested task's files were deleted at its end.
- **Fix:** They join the committer's files, and stay hidden from later tasks. Of two with one name the earlier stays. A task still does not see what `setupJob` created, as on a Hadoop cluster.
- **Test:** `TaskEnvironmentTest.commitJobFindsTheLocalFilesOfItsTasks`. Only the tester's script was seen to fail without the fix.
- **Cost:** Their disk space is held until the job's commit.
