# explain-runs-upsert

- **Found by:** a tester, a model.
- **Showed as:** `explain` ran `INSERT ... ON DUPLICATE KEY UPDATE`, which changed a watermark.
- **Cause:** Every `INSERT` counted as an addition, and every `SELECT` as a read.
- **Fix:** `explain` refuses upserts, and the queries that count as writes in a task.
- **Test:** `DryRunGuardTest.refusesOnlySqlThatMayChangeRows` failed without the fix.
- **Cost:** `explain` refuses a driver's query that calls an uncommon function.
