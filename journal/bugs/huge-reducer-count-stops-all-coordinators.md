# huge-reducer-count-stops-all-coordinators

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** One job's reducer count exhausted each leader's heap.
- **Cause:** Nothing validated it.
- **Fix:** `JobLimits` refuses counts outside 0 to 100,000 at submission, and fails such a job that is already in the log.
- **Tests:** `FaultContainmentTest.invalidReduceCountInTheLogFailsItsJob` (failed with the fix disabled); `LastingFaultTest.errorThatEveryAttemptRepeatsFailsItsJob`.
- **Cost:** A stated limit.
