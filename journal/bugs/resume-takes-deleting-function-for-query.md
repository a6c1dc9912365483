# resume-takes-deleting-function-for-query

- **Found by:** a tester, a model.
- **Showed as:** `SELECT clear_visits()` emptied a table in a resume, and its load was reused.
- **Cause:** Every `SELECT` counted as a query.
- **Fix:** One that names no table and calls an unknown function is checked as a `CALL` is. Queries of tables are exempt, since many reports call functions.
- **Test:** In `ResumeChainTest`, `function` failed without the fix.
- **Cost:** A resume refuses such a call before a finished database job even if the function only reads.
