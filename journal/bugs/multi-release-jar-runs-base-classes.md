# multi-release-jar-runs-base-classes

- **Found by:** an independent tester, a model (clients and connectors).
- **Showed as:** Tasks ran a multi-release jar's base classes.
- **Cause:** `JobCode` opened jars without a version.
- **Fix:** It reads the versioned entries. Package versions and a task's code source are still null, as on the reference.
- **Test:** `SubmissionTest.tasksRunTheVersionedClassesOfAMultiReleaseJar`
- **Cost:** None.
