# or-else-throw-exception-methods-dropped

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** The exception of `Optional.orElseThrow` lost its overrides outside.
- **Cause:** Only a `throw` instruction made an object reach a handler.
- **Fix:** Every exception that the job creates may reach any handler, or be the cause of another. An omitted method is
  a trap.
- **Test:** `RewrittenCodeTest` and `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** None measured.
