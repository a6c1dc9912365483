# own-committer-gets-algorithm-version-1

**Open.** Found by an independent tester, a model, who read the fixes. No fix has been tried yet. `OpenBugTest` runs its script, and expects it to fail.

**Kind:** wrong answer (regression; priority 2)
**Promise:** P2, X1; KNOWN_BUGS.md Q: "Where the reference shares a mistake, Hadoop's own behavior decides"
**Trigger:** a `FileOutputCommitter` subclass lists the committed part files in `commitJob`, before `super.commitJob`.
**Expected:** `_MANIFEST` names both files: the shipped Hadoop's default is algorithm version 2 (mapred-default.xml and `FILEOUTPUTCOMMITTER_ALGORITHM_VERSION_DEFAULT`). Hadoop itself was not run.
**Got:** SUCCEEDED with an empty `_MANIFEST`. It is also empty if the driver sets the version to "2" explicitly (seen once); "02" works.
**Cause:** `JobResources` uses `spec.getSettingsOrDefault(algorithmSetting, "1")` for an own committer. The spec apparently omits a setting that equals Hadoop's default, so an explicit "2" is lost too. jobs.md does not mention version 1.
**Same mistake elsewhere:** `--reference` also gives an empty manifest (`ReferenceSettings` has version 1), so a comparison with it cannot see this. By reading: a `commitTask` that renames its committed file, and a `commitJob` that does not call its superclass.
**Repeats:** 2 of 2 runs on the fixed code; the control passed 1 of 1.
**In bfbe6e28:** no; the script passes there (1 of 1).
