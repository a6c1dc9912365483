# late-run-reported-on-time

- **Found by:** an independent tester, a model (the link).
- **Showed as:** A run whose driver first succeeded after the deadline was on time.
- **Cause:** Its end was that of its last job.
- **Fix:** The catalog records when all drivers had first succeeded.
- **Test:** `RunSummaryTest.runIsLateIfItsDriversSucceededAfterTheDeadlineAlthoughItsJobsDidBefore`. It uses a new field, so it could not be run without the fix.
- **Cost:** None.
