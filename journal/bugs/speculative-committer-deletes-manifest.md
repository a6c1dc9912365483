# speculative-committer-deletes-manifest

- **Found by:** a tester, a model.
- **Showed as:** Without a fault, a file that a slow job's committer wrote in `commitJob` was missing after the job had succeeded.
- **Cause:** The search for side effects skipped a committer that a setting names, so the task got a speculative attempt. That undid the first attempt's file, and was then cancelled. The commit did not check which attempt had last changed a task's paths.
- **Fix:** Any committer but the default one counts as a side effect, and map runners, combiners and the formats of named outputs are examined. Independently of that analysis, a commit names the attempts that the scheduler accepted, and the catalog refuses it if another attempt was the last to change or undo a task's paths. The job then restarts as one task, or fails if it has written outside the cluster.
- **Test:** `WriterFencingTest.refusesTheCommitOfAnUndoneAttemptAlsoAfterASnapshot` and `refusesTheChangesOfAnUnacceptedAttemptUntilAnEnclosingAttemptHasUndoneThem`, `ExactRecoveryTest.commitOfAnUndoneAttemptRestartsTheJobAsOneTask`, `AnalyzingPlannerTest.assumesSideEffectsOfAnUnknownClassThatASettingNames`. They were not run without the fix.
- **Cost:** Jobs with another committer get no speculative attempts. A commit's log record grows by up to 9 bytes for each split and reduce task.
