# reducer-catches-failure-of-its-input

- **Found by:** the developer (a model), while checking [each call from job code into the engine](../engine-failures.md).
- **Showed as:** In a unit test, a reducer caught the failure to read or spill its values, and its execution succeeded.
- **Cause:** The iterator threw `StorageException` into the reducer. Only a caught error of the local disk, recognized by its message, aborted the attempt; corrupt map output did not.
- **Fix:** Such a failure voids the execution. A failure of the job's own `readFields` or grouping comparator still reaches the reducer, as on Hadoop.
- **Test:** `OrderedGroupsTest`.
- **Cost:** A sort comparator that throws during the merge fails the job even if the reducer catches that.
