# unbounded-analysis-blocks-all-jobs

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** A generated mapper's analysis stalled every job.
- **Cause:** Planning had no limit and no cancellation point.
- **Fix:** `TaskQueue` gives other tasks a thread after 3 s and ends an analysis after 10 s of CPU time; `AnalysisCancellation` stops it without keeping a verdict, and the job gets an `UnanalyzedPlan`.
- **Tests:** `FaultContainmentTest.jobIsPlannedWithoutAnAnalysisThatExceedsItsLimits` and `PartitionStabilityTest.cancelledAnalysisLeavesNoVerdict` (failed with the fix disabled); `PlanningFallbackTest` (not run without the fix).
- **Cost:** Such a job runs inside, by split, without reuse, and spends 10 s of CPU time on each run. Other jobs of the same jar can wait that long for `MapperAnalyzer`'s monitor.
