# shared-staging-table-repeats-other-writes

- **Found by:** a tester, a model.
- **Showed as:** Two drivers shared a staging table, and a resume repeated the second one's other inserts.
- **Cause:** A regression of [another fix](resume-empties-table-of-other-driver.md). A query recalled the first, whose deletion recalled the second.
- **Fix:** Neither a query nor the date recalls a driver that deletes from a table that a succeeded later driver has written. After a real change, a later driver that also appends elsewhere fails.
- **Test:** `shared` in `ResumeChainTest`. It was not run without the fix; the tester's script failed.
- **Cost:** Such a driver does not see a query's new result.
