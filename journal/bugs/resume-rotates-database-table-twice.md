# resume-rotates-database-table-twice

- **Found by:** a tester, a model.
- **Showed as:** A resume saved today's rows over the only copy of yesterday's.
- **Cause:** A query recalled a driver that copies its job's table before it reloads it.
- **Fix:** Such a driver is skipped once it has succeeded, and fails if anything that it used differs. [One that has failed](recalled-driver-repeats-own-writes.md) is called again.
- **Test:** In `ResumeChainTest`, `rotated` failed without the fix.
- **Cost:** After a correction of its input or jar, such a driver needs a new run.
