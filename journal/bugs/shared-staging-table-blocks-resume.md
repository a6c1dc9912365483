# shared-staging-table-blocks-resume

- **Found by:** a tester, a model.
- **Showed as:** Two drivers shared a staging table, and a resume with no change refused the second.
- **Cause:** A regression of [another fix](resume-empties-table-of-other-driver.md). A query recalled the first, which deleted rows that the second had published.
- **Fix:** Neither a query nor the date recalls a driver that deletes from a table that a succeeded later driver has written.
- **Test:** `shared` in `ResumeChainTest`. It was not run without the fix; the tester's script failed.
- **Cost:** Such a driver does not see a query's new result.
