# common-pool-thread-cannot-open-cluster-file

- **Found by:** an independent tester, a model (clients).
- **Showed as:** A task read an optional file from `supplyAsync`, caught the engine's `IOException`, and wrote a wrong output.
- **Cause:** The common pool's threads inherit neither the attempt, the execution, the guard's listener nor the context class loader.
- **Fix:** A call that gives work to the common pool restarts the job in a process that runs one task at a time. There the pool's threads have that task's values (`TaskLocal`). `PoolThreads` now covers tasks. Not covered: `fork` on the job's own task class.
- **Test:** `JobIdiomTest`. Its `parallel` case failed without the fix. The first form of `async` passed without it; the second form was run only with the fix.
- **Cost:** A job whose tasks use a parallel stream runs one task at a time on each trusted worker.
