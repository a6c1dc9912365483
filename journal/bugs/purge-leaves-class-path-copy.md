# purge-leaves-class-path-copy

- **Found by:** a tester, a model.
- **Symptom:** After a confirmed purge of a cluster archive that was on a job's class path, `/.cordon/jars` and the workers' jar caches still held it.
- **Cause:** Nothing linked the copy to its source, and a purge did not evict `JarCache`.
- **Fix:** The copy's path names its source (`JarPaths`), which needs no job record and also covers a failed submission. A purge erases the copies of overlapping paths, and the source counts as a side file. Each purge evicts a worker's jars, those in use when their last user ends.
- **Test:** `PurgeAndReplaceTest`; `AccessControlTest` searches every byte of every node.
- **Cost:** The first job after a purge downloads and compiles its classes again. Equal jars at two cluster paths are stored twice.
