# registered-comparator-shared-between-jobs

- **Found by** a tester, which is a model, in the part "reducers".
- **Symptom** Jobs whose key registers a comparator failed, or reversed each other's output.
- **Cause** `WritableComparator.define` keeps one instance in a static map of Hadoop's, but the classes counted as shareable.
- **Fix** `StaticState` counts `define`, `setFactory`, and any static procedure of Hadoop's in a static initializer. Each user then has its own class loader and so its own comparator, whose configuration no other job clears. A comparator that the mapper registers makes the job sort in its map tasks.
- **Test** `StaticStateTest`: RegistersComparator, RegistersFactory; `ShuffleCodeTest.sortsInMapTasksWhenTheMapperRegistersAComparator`.
- **Cost** A class loader for each task and sorting thread of such a job.
