# block-output-over-1-gib-hangs

- **Found by:** a tester (a model).
- **Showed as:** A mapper that emitted 1.2 GB for one block needed hours.
- **Cause:** From 2^30 bytes on, twice the length was negative, so the array grew by one record at a time. `OutputBuffer` and three other arrays had the same code.
- **Fix:** `ArrayCapacity` computes the growth in a `long`, and [the limit of a block](block-output-over-2-gib-drops-rows.md) restarts the job by split first.
- **Test:** `ArrayCapacityTest` and `BlockOutputLimitTest`.
- **Cost:** None.
