# log-level-test-differs-between-pools

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** A counter under `if (LOG.isErrorEnabled())` was missing.
- **Cause:** Each pool and the reference had its own log level.
- **Fix:** `PinningRewriter` answers the level tests of SLF4J and Commons Logging as Hadoop's default level, INFO, does.
  That moves the reference toward Hadoop.
- **Test:** `UnprovenCodeTest`.
- **Cost:** A message under `isDebugEnabled` is never logged, whatever level a node has.
