# stream-support-thread-cannot-open-cluster-file

- **Found by:** an independent tester, a model, who read the fixes.
- **Showed as:** In `StreamSupport.stream(spliterator, true)`, a task's pool threads could not open a cluster file.
- **Cause:** That call was missing from the uses of the common pool.
- **Fix:** It counts when its argument is true, as do the bulk methods of `ConcurrentHashMap`.
- **Test:** `JobIdiomTest`, case `spliterator`; seen to fail without the fix.
- **Cost:** As for [the first fix](common-pool-thread-cannot-open-cluster-file.md).
