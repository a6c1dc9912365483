# An early `commitJob` deleted other reducers' files

**Found by** a tester (a model), whose part was clients. The job succeeded with 5 of 8 files.

**Cause.** Partition 0 committed the job in a directory that all tasks shared.

**Fix.** A format that overrides `getOutputCommitter`, or an output outside the cluster, gets the single committing task
and algorithm 1.

**Test.** `TaskEnvironmentTest` compares the output, but has no slow reducer; the reproducer has. It was not run without
the fix.

**Cost.** Such jobs reduce in one task.
