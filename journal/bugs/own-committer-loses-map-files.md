# A job's own committer lost map files

**Found by** a tester (a model), whose part was earlier suspicions. Files under `_temporary` and empty directories were
dropped, `setupJob` ran after the map stage, and no abort method ran.

**Cause.** The commit was emulated for `FileOutputCommitter`.

**Fix.** Those files and directories are kept. If the committer has its own `setupJob` or `abortJob`, one task runs the
whole job in Hadoop's order. A failed task calls `abortTask`, on the reference too. A kill or timeout calls neither, and
stages with different JVM options still map before `setupJob`.

**Test.** `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** Such a job runs on one thread, unless it is mapped by block.
