# reducer-misses-map-files-in-temporary-directory

- **Found by:** a tester, a model.
- **Showed as:** Under the default committer, a reducer found none of the files that mappers had written to `OUTPUT/_temporary/counts`, and wrote a total of 0.
- **Cause:** A map task stored nothing in `_temporary` unless the job had its own committer.
- **Fix:** If the job has reducers, a map task stores all of `_temporary` but Hadoop's task attempt directories. Reducers see those files, and the commit omits them. Unchanged: under commit algorithm 1 a reducer sees the mappers' committed files, which the reference hides, and a reducer does not list another reducer's files.
- **Test:** `TaskEnvironmentTest.reducersReadTemporaryMapFilesThatAreNotPublished`, seen to fail without the fix.
- **Cost:** Files that a mapper leaves there are replicated.
