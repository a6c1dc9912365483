# reducer-misses-map-files-in-output-directory

- **Found by:** an independent tester, a model.
- **Showed as:** A reducer found none of the files that mappers had written below the output directory. Reducers that each took the next free name there overwrote each other.
- **Cause:** Each attempt saw only its own copy of that directory.
- **Fix:** Every partition gets the list of the map stage's files, and downloads one when it is opened. If two partitions write one name, the job restarts with one task that runs all reducers in order. Not covered: map tasks that collide, and a job that has written outside the cluster. The reference now commits such map tasks with the job's algorithm.
- **Test:** `TaskEnvironmentTest.reducerSeesTheFilesOfEarlierTasksAndTheVersionOfItsJar`; both cases failed without the fix.
- **Cost:** A job whose reducers write one name runs twice.
