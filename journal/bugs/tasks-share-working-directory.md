# Tasks shared a working directory

**Found by** a tester (a model), whose part was faults under load. Reducers overwrote each other's scratch file, and a
side file could not be named `dictionary`.

**Cause.** All tasks ran in the worker's directory.

**Fix.** A call that changes a file in the working or temporary directory, or starts a subprocess, restarts the job in a
process that runs one task at a time and empties both directories after each (`LocalFileGuard`). A link name of the
worker's gives the job a process too. Native code that writes a relative path is not seen.

**Test.** `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** Such jobs, Streaming included, run one task at a time on each worker, inside.
