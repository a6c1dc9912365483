# task-forgets-working-directory

- **Found by:** a tester, a model.
- **Showed as:** After `FileSystem.get(conf).setWorkingDirectory`, a relative path still resolved against the job's directory, on the cluster and in the reference.
- **Cause:** Both disable Hadoop's cache of file systems, and the directory was a field of the instance.
- **Fix:** The instances that stand for Hadoop's cached one share the directory until the task ends. One of `newInstance` keeps its own.
- **Test:** `TaskEnvironmentTest.taskHasTheProcessOfHadoop`. No test was run without the fix.
- **Cost:** A short stack walk for each instance.
