# counter-limit-not-checked-across-reducers

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** A job with over 120 counters across its reducers committed.
- **Cause:** Only single tasks checked the limits.
- **Fix:** `JobLimits.checkCounters` checks the sum over all partitions and key ranges before the commit.
- **Tests:** `ExactRecoveryTest.counterLimitsApplyToTheSumOfAllPartitions` (failed with the fix disabled).
- **Cost:** None.
