# resume-empties-table-filled-by-later-sql

- **Found by:** a tester, a model.
- **Showed as:** A query recalled a driver that truncated a table, which a skipped later driver's SQL had filled.
- **Cause:** Only the tables of later jobs were known.
- **Fix:** Neither a query nor the date recalls a driver that deletes from a table that a succeeded later driver has written. A recall by a change that the later driver does not share has [its own fix](changed-driver-empties-table-filled-by-later-sql.md).
- **Test:** `prepared` in `ResumeChainTest`. It was not run without the fix; the tester's script failed.
- **Cost:** Such a driver does not see a query's new result.
