# Hadoop's manifest committer lost part files

**Found by** a tester (a model), whose part was clients. The job succeeded with one of three files.

**Cause.** A committer outside the job's jar was taken for `FileOutputCommitter`.

**Fix.** Tasks commit on their own only under listed formats and the default factory (`Committers`). Otherwise one task
commits, and gets the map tasks' `_temporary`.

**Test.** `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** Such jobs reduce in one task.
