# An unclosed stream differed from the reference

**Found by** a tester (a model), whose part was earlier suspicions. Both truncated the file, at different lengths.

**Cause.** Neither closed a task's streams, as a JVM's exit does on HDFS.

**Fix.** Both complete them, and apply `deleteOnExit` (`OpenFiles`). The reference does so for drivers too.

**Test.** `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** Such files are now longer.
