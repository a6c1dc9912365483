# matcher-cast-fails-in-replace-callback

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** A cast to `Matcher` failed in the callback of `replaceAll`.
- **Cause:** `FilteredMatcher` passed the JDK's matcher to code that expects itself.
- **Fix:** It passes itself. A caught `ClassCastException` also abandons a rewritten run.
- **Test:** `RewrittenCodeTest`.
- **Cost:** None.
