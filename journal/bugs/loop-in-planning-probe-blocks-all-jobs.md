# loop-in-planning-probe-blocks-all-jobs

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** A backtracking pattern in the planner's probe blocked all planning.
- **Cause:** Planning had no limit, and the probe held a worker-wide monitor.
- **Fix:** `MapperProbe` holds no lock while job code runs. `TaskQueue` gives other tasks a thread after 3 s and ends an analysis after 10 s of CPU time; `AnalysisCancellation` stops it without keeping a verdict, and the job gets an `UnanalyzedPlan`.
- **Tests:** `FaultContainmentTest.jobIsPlannedWithoutAnAnalysisThatExceedsItsLimits` and `PartitionStabilityTest.cancelledAnalysisLeavesNoVerdict` (failed with the fix disabled); `PlanningFallbackTest` (not run without the fix). `LastingFaultTest.loopInThePlannersProbeFailsOnlyItsJob`.
- **Cost:** The looping thread spins until its worker is idle and restarts.
