# copied-local-source-counts-as-written

- **Found by:** a tester, a model.
- **Showed as:** After a worker kill, a job that only copied from local files failed, and one that then deleted them, or used `moveFromLocalFile`, succeeded with no rows.
- **Cause:** Every local operand counted as written, a copy's source too, so its removal counted as that of the task's own file. The source of `moveFromLocalFile` was not seen.
- **Fix:** `LocalOperands` gives each operand its role: a source is read, or removed by a move.
- **Test:** `LocalOperandsTest`; not run without the fix.
- **Cost:** None.
