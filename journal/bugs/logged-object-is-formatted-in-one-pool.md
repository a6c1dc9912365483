# logged-object-is-formatted-in-one-pool

- **Found by:** a tester (a model), as a lead. A developer (a model) confirmed it on a cluster. It breaks X1.
- **Showed as:** A mapper passed SLF4J an object whose `toString` changes its key. The reference wrote `rare`, and the cluster
  `RARE`, as Hadoop does at INFO. A counter in such a `toString` differed too.
- **Cause:** SLF4J formats only enabled messages. The level is `error` on the reference, `info` on trusted workers and `off` on
  untrusted ones, and the analysis took such a mapper for deterministic.
- **Fix:** `PinningRewriter` wraps a logger at `warn` or `error` in `PinnedLogger`, which formats as at INFO and prints no more
  than before. That moves the reference toward Hadoop. A call of any logger is unproven if its callbacks emit, count, change an
  object that they did not create, or reach unproven code. A driver's loggers are unchanged.
- **Test:** `UnprovenCodeTest` (`formatted`) and three cases of `mappers.txt` failed without the fix. On a cluster, 17 jobs with
  four logging libraries then agreed with the reference under both placements.
- **Cost:** A mapper that reaches such a call maps inside, also at the level DEBUG.
