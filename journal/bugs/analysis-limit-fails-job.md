# analysis-limit-fails-job

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** A mapper with 600 rules failed with ASM's `LimitExceededException`.
- **Cause:** Any exception of the planner failed the job.
- **Fix:** `Planning` answers an error of the analysis with an `UnanalyzedPlan`.
- **Tests:** `PlanningFallbackTest.failedAnalysisGivesTheUnmodifiedJob` (not run without the fix; the script fails on the released build).
- **Cost:** Such a job runs inside, by split.
