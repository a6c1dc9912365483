# throttled-printf-failure-is-hidden-state

- **Found by:** an independent tester, a model (the analyses).
- **Showed as:** A count limited a `printf` whose format threw, and the mapper caught that. Six rows were rejected where the reference rejects three.
- **Cause:** `LoggedValues` took every logging call as unable to fail, so the count was not state.
- **Fix:** `printf` and `format` count as unable to fail only with a constant format that accepts their arguments' types.
- **Test:** Two rows of `mappers.txt`, seen to fail without the fix, and one with a valid format.
- **Cost:** A mapper that throttles a `printf` of a computed format counts as stateful.
