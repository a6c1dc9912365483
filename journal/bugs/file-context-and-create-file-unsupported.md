# `FileContext` and `createFile` failed

**Found by** a tester (a model), whose part was clients. Both threw in a task.

**Cause.** Neither had an implementation for `cordon:`.

**Fix.** `ClusterFileContext` and `createNonRecursive`, for tasks and drivers.

**Test.** `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** None.
