# resume-empties-table-of-other-driver

- **Found by:** a tester, a model.
- **Showed as:** A recalled driver truncated a table, and the next driver's load was reused.
- **Cause:** `ReloadGuard` knew only the driver's own jobs.
- **Fix:** It records deletions from the tables of the drivers after it, whose jobs then run again. It refuses the deletion if their input is gone. A subprocess or a procedure that deletes is not seen.
- **Test:** In `ResumeChainTest`, `emptied` and `selected` failed without the fix.
- **Cost:** `DriverCall.removals_by_job_id` can name the jobs of other drivers.
