# block-output-over-2-gib-drops-rows

- **Found by:** a tester (a model).
- **Showed as:** A mapper emitted over 2 GiB for one block and caught `RuntimeException`. The job committed 129 of 151 rows, and that result could be cached.
- **Cause:** A block's output is one batch, which never spills. `Math.addExact` threw inside `Context.write`, and nothing voided the attempt.
- **Fix:** A block's output has a limit, above which the job restarts by split. [Any failure of the engine in a call from job code](../engine-failures.md) voids the attempt, and only a valid attempt is cached. Earlier results are not reused, since a cache key covers the engine's build.
- **Test:** `BlockOutputLimitTest`, on all four ways to map a block.
- **Cost:** A `try` and one comparison for each emission. A job with 512 MiB to 1 GiB of output for a block now maps by split.
