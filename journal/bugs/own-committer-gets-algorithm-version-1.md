# own-committer-gets-algorithm-version-1

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** A `FileOutputCommitter` subclass that lists the part files before `super.commitJob` wrote an empty manifest, on the reference too.
- **Cause:** A regression: an own committer got the commit algorithm 1 unless the job's settings named another, and they omit a value that equals Hadoop's default, 2.
- **Fix:** An own committer gets the job's setting. The reference forces 1 only for Hadoop's two `FileOutputCommitter` classes themselves.
- **Test:** `TaskEnvironmentTest.ownCommitterGetsTheAlgorithmOfTheJob`. Without the fix it counted 0 of 3 parts on the cluster and on the reference.
- **Cost:** A committer that writes outside the job's output directory shows each task's files when that task commits, as on Hadoop. On the reference such a job that fails leaves them.
