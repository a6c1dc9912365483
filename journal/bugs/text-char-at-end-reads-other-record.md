# text-char-at-end-reads-other-record

- **Found by:** A tester, which is a model, in the part "merges".
- **Symptom:** `Text.charAt` at the text's length failed a mapper, and changed a reducer's output under key ranges.
- **Cause:** It reads a byte of an earlier record, and the analysis did not know that.
- **Fix:** `Text.charAt` is not a listed method, and keeps a mapper from being rewritten.
- **Test:** `MapperAnalyzerTest` (`mappers.txt`).
- **Cost:** A mapper that reaches it maps by split, unmodified. A reducer that calls it has no key ranges.
