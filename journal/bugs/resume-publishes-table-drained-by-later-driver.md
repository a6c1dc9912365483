# resume-publishes-table-drained-by-later-driver

- **Found by:** a tester, a model.
- **Showed as:** Three drivers loaded, published and truncated a table. A resume published it again, empty.
- **Cause:** A drain needed a copy in the same call, and restricted only that driver.
- **Fix:** Emptying the table of an earlier driver's job is a drain, and it restricts the drivers that the draining one is after.
- **Test:** In `ResumeChainTest`, `drained` failed without the fix.
- **Cost:** A publishing driver with a query fails in a resume, and its table stays.
