# deprecation-leaks-and-drops-setting

- **Found by:** a tester, a model. A developer, a model, reproduced it.
- **Showed as:** After a driver's `addDeprecation`, its tasks on the cluster read null for the old name, and so did those of the batch's later drivers. A mapper's deprecation reached the reducers that ran in the same process, and all of them on the reference.
- **Cause:** Hadoop has one table of deprecations for the JVM. The client parses `job.xml` with that table, which drops the old names.
- **Fix:** The table is part of `ProcessState`, and the old names are copied from `job.xml` (`Deprecations`). Nothing changes in a JVM whose job code deprecates nothing. A call through a job's own subclass of `Configuration` is not seen.
- **Test:** `TaskEnvironmentTest.deprecationStaysWithItsDriverOrTask` failed without the fix, on the cluster and on the reference.
- **Cost:** Such a job runs one task at a time on each worker, and such a driver takes turns with the others. Names that Hadoop's HDFS or YARN classes deprecate when such a task or driver first loads them are forgotten with its own.
