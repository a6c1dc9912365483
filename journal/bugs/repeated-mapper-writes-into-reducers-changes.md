# repeated-mapper-writes-into-reducers-changes

- **Found by:** a tester, a model.
- **Showed as:** Mappers renamed files into a directory that the reducer then deleted. After a worker was killed, the repeated renames returned false, and the job succeeded without those rows.
- **Cause:** A repeated map task read the state before the reduce stage, but changed the current one.
- **Fix:** The catalog rejects a map task's change of a path that overlaps a reducer's change. The job restarts with one task, which first undoes both stages. Undoing the reduce stage alone is unsafe, since reducers that have written outside the cluster do not run again.
- **Test:** `WriterFencingTest.repeatedMapTaskChangesNoPathThatAReducerHasChanged`, which failed without the fix.
- **Cost:** After a lost worker such a job runs serially. It fails, and names the path, if it has written outside the cluster or its stages have different JVM options.
