# retry-leaves-second-local-file

- **Found by:** a developer, a model.
- **Showed as:** A reducer wrote a file with a random name to a local directory outside its own. After a retry or a restart of the job there were two, and the job succeeded. A rename or deletion there was repeated too.
- **Cause:** The engine cannot undo a change of a worker's file system, and did not know of these changes.
- **Fix:** A task waits until the catalog has a hash of each such path. `ChangedLocalPaths` permits a later attempt a new path only after it has changed all earlier ones, and otherwise fails the job. Removing a file that the task has not written counts as a write outside the cluster, and a task that has started such a write now fails its job even if its next attempt writes nothing. A name that looks generated moves the job to its own process before the first file, so that no restart fails it later.
- **Not covered:** [subprocesses, native code and method references](retry-repeats-subprocess.md); and an empty file that is named after the process ID, since the number of those depends on the placement anyway.
- **Test:** `ExactRecoveryTest.repeatedTaskChangesANewLocalPathOnlyAfterAllEarlierOnes`, and in `RepeatedTaskTest`: `repeatedTaskLeavesNoSecondLocalFile`, `jobRestartsBeforeItsFirstLocalFile` and `jobFailsRatherThanRepeatATaskThatHasRenamedALocalFile`. These three failed without the fix.
- **Cost:** One catalog write for each path, up to 64 a task. A fault fails a job that writes under a random name and then renames, deletes a file of an earlier run, or changes more than 64 paths in a task; such a job, and one with 8 hexadecimal digits in a name, runs in its own process, in the trusted pool.
