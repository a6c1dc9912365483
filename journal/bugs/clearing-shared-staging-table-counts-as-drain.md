# clearing-shared-staging-table-counts-as-drain

- **Found by:** a tester, a model.
- **Showed as:** A failed driver that first clears a shared staging table and its target could not be resumed.
- **Cause:** A regression of [another fix](resume-publishes-table-drained-by-later-driver.md): its first deletion counted as its own drain.
- **Fix:** Emptying another driver's table before writing any row restricts only the earlier drivers.
- **Test:** `cleared` in `ResumeChainTest`. It was not run without the fix; the tester's script failed.
- **Cost:** None.
