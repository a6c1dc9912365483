# csv-parse-method-reference-fails-to-link

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** `CSVFormat.DEFAULT::parse` threw a linkage error, which the mapper counted as a bad record.
- **Cause:** A reference to a modeled method had no bridge, and nothing noticed what a handler caught.
- **Fix:** Such references get a bridge. Each handler passes its exception to `CaughtExceptions`, which defers the row
  or abandons the run unless that is the job's own class or a listed input error.
- **Test:** `RewrittenCodeTest`.
- **Cost:** A mapper that catches another exception runs unmodified for that block.
