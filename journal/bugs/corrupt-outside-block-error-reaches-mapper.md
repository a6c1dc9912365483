# corrupt-outside-block-error-reaches-mapper

- **Found by:** A tester, which is a model, in the part "the link".
- **Symptom:** With one bit of a sanitized block changed, the job succeeded without that block's rows.
- **Cause:** `BlockShape` decoded withheld rows without recording a failure, and the mapper caught the exception.
- **Fix:** `BlockShape` records it, and so does every handler of rewritten code that catches a `CorruptBlockException`.
- **Test:** `RewrittenCodeTest`.
- **Cost:** One call in each handler.
