# status-row-skips-subprocess-driver

- **Found by:** a tester, a model.
- **Showed as:** Two chained drivers each replaced their own row of a status table. A resume skipped the first, whose subprocess fetches a feed, and kept a stale report.
- **Cause:** A regression of [another fix](shared-staging-table-blocks-resume.md), which compared only table names, and ignored commands as well as queries.
- **Fix:** That rule exempts a driver that has run a command, and a table in which both drivers delete by a condition and insert. Exempting every unverifiable read was tried first; it includes queries, and reopened two bugs.
- **Test:** `status` in `ResumeChainTest`, seen to fail without the fix. The exemption of commands has no test of its own.
- **Cost:** The later driver is called again too, or fails if it also appends to another table.
