# resume-skips-insert-select-of-reloaded-table

- **Found by:** a tester, a model.
- **Showed as:** After a correction of the input, a resume reloaded a staging table and skipped the driver that publishes it.
- **Cause:** `INSERT ... SELECT` counted only as a write.
- **Fix:** A call records the tables that it copies, and those that it loads with changed code or input. A driver that has replaced its target is called again; one that may have appended fails.
- **Test:** In `ResumeChainTest`, `published` and `appended` failed without the fix.
- **Cost:** A driver that calls any procedure fails after such a reload. The run's records have new fields, which no release reads.
