# withheld-printf-format-hides-job-failure

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** `printf` with the line as its format did not throw outside.
- **Cause:** The format was replaced by `[withheld]`.
- **Fix:** The format is materialized, which defers the row.
- **Test:** `RewrittenCodeTest`.
- **Cost:** Those rows stay inside.
