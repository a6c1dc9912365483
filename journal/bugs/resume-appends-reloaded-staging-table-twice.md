# resume-appends-reloaded-staging-table-twice

- **Found by:** a tester, a model.
- **Showed as:** A resume appended a staging table to the published one again.
- **Cause:** A query recalled a driver that empties, loads and appends its job's table.
- **Fix:** Such a driver is skipped once it has succeeded, and fails if anything that it used differs. [One that has failed](recalled-driver-repeats-own-writes.md) is called again.
- **Test:** In `ResumeChainTest`, `own` failed without the fix.
- **Cost:** After a correction of its input or jar, such a driver needs a new run.
