# replica-shortage-reaches-job-code

- **Found by:** a tester, which is a model; its part was storage.
- **Symptom:** Job code caught "blob has 1 replicas" and went on.
- **Cause:** `FaultBarrier` took every `FAILED_PRECONDITION` for the job's own error.
- **Fix:** The refusals for too few replicas, an expired lease and a forgotten request end in `Failures.RETRY_ADVICE`, and abort the attempt.
- **Tests:** `TaskRunnerTest.refusalThatAFaultCausedFailsTheAttemptAlthoughTheJobCatchesIt` (failed with the fix disabled).
- **Cost:** None.
