# failed-job-shown-on-time

- **Found by:** an independent tester, a model (status page).
- **Showed as:** A run was on time while one job of a running driver had failed, and the page then linked the other job.
- **Cause:** Only drivers' states counted.
- **Fix:** A failed job of the latest command puts the run at risk, and is the one that is linked.
- **Test:** `RunSummaryTest.failedJobOfARunningDriverPutsTheRunAtRiskUntilItIsResumed`. It uses a new field, so it could not be run without the fix.
- **Cost:** None.
