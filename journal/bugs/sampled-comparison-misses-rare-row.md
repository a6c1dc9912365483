# sampled-comparison-misses-rare-row

- **Found by:** a tester (a model).
- **Showed as:** A defect of the rewrite in one row of a 12 MB table, which was one block, was committed.
- **Cause:** The first block was compared on a sample of under 2% of its rows.
- **Fix:** [The whole block is compared again](../own-reader-decides.md#the-whole-first-block), and the sample is deleted.
- **Test:** `TaskRunnerTest.firstSliceIsComparedWithUnmodifiedClassesInEitherPool` plants a difference in one of 3,000 rows, in either pool.
- **Cost:** See the linked entry.
