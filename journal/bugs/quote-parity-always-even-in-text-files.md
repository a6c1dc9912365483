# quote-parity-always-even-in-text-files

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** `countMatches(line, '"') % 2` was 0 for every line of a text file.
- **Cause:** The model relied on the quoting rules of CSV.
- **Fix:** It applies only to tables of several columns.
- **Test:** `RewrittenCodeTest`.
- **Cost:** None.
