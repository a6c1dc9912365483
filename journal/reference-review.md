# The reference's changes, compared with Hadoop

A model compared each change of `cordon-reference` since bfbe6e28 with Hadoop. "Read" means public copies of Hadoop's source,
some of them of earlier releases. Hadoop was not run for this review.

| Change | Hadoop | Evidence |
|---|---|---|
| The message of an exhausted iterator of values | The same | Read in `Task.ValuesIterator` |
| Open streams are completed at the end of a task, and then marked paths are deleted | The same order | Read in `DistributedFileSystem.close` |
| A failed task calls `abortTask`, also after a failed `commitTask` | The same | Read in `YarnChild` and `Task`. After an `Error` the task's JVM does not call it. |
| An own committer, and map tasks before reducers, get the job's commit algorithm | The default is 2 | `mapred-default.xml` of 3.5.0 |
| Marked values spill in the job's own directory | Each container has its own | Read in `YarnChild.configureLocalDirs` |
| A default resource stays with its task | Each task has its own JVM | Not read |
| `FileContext` writes no checksum files | HDFS has none | Not read |

Where the reference differs from Hadoop:

- It flushes a task's unclosed streams before `commitTask`, so a committer that measures such a file may see more bytes.
- After a failure it removes the new files that tasks committed under the algorithm 2, and an empty output directory. Hadoop
  leaves both. Directly written files [stay](bugs/reference-deletes-direct-files.md).
- Hadoop's own committer defaults to the algorithm 1 in the last stage, as in bfbe6e28. A job's own setting is honored.
- All tasks share the command's working directory, as under Hadoop's local runner and unlike on a cluster.
