# reference-tasks-share-spool-file

- **Found by:** a tester, a model.
- **Showed as:** Three map tasks each appended to `spool.txt` in their working directory. The reference wrote 6 rows, and the cluster the right 3.
- **Cause:** The reference's tasks ran in the command's JVM, and a JVM cannot change its directory.
- **Fix:** A stage's own JVM now runs in a directory that is emptied before each task. A job gets such JVMs also if the classes that it calls in its jar may write a local file or start a subprocess. Two ways were rejected: such JVMs for every job cost seconds each, and deleting a task's new files from the user's directory would neither hide earlier files nor be safe. A write by a library outside the job's jar, or by reflection, still uses the command's directory.
- **Test:** `TaskEnvironmentTest.taskHasTheProcessOfHadoop`. No test was run without the fix.
- **Cost:** One or two JVM starts for such a job.
