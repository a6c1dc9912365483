# A task missed files in its output directory

**Found by** a tester (a model), whose part was clients. `exists` denied a side file that the driver had written there.

**Cause.** Only the attempt's local directory was searched.

**Fix.** The job's specification lists what the directory held, and tasks can list, move and delete it. An output that
the job replaces stays hidden, as it is absent in a new run.

**Test.** `TaskEnvironmentTest`. It was not run without the fix.

**Cost.** The listing goes to each worker.
