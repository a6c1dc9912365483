# own-committer-shows-partial-output

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** Clients saw one of two part files while a job committed to a directory of its own.
- **Cause:** A regression: every committer of an own format got the algorithm 2.
- **Fix:** Hadoop's `FileOutputCommitter` itself gets 1 in the last stage, as on the reference. A subclass keeps the job's setting, on which it may rely, and so shows such files as it does on Hadoop.
- **Test:** The case `elsewhere` of `TaskEnvironmentTest.outputsEqualThoseOfTheReference`. Only the tester's script was seen to fail without the fix.
- **Cost:** None.
