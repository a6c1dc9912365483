# mismatch-lost-with-its-finder

- **Found by:** a developer (a model), from a lead.
- **Showed as:** In tests only: a restarted worker's hello lacked the wrong untrusted worker that it had found. A mismatch
  of the rewritten classes was in no hello, so the end of one session could lose it, and the job kept its other results.
- **Cause:** The first finding was only in memory, and the second only in the answer.
- **Fix:** `MismatchLog` syncs both before the answer is sent, and each hello repeats them. A finder that never returns
  still equals a sample that was not drawn.
- **Test:** `TaskRunnerTest.mismatchSurvivesTheRestartOfItsFinder` and
  `ExactRecoveryTest.rewriteMismatchWhoseAnswerWasLostRestartsItsJobUnmodified`. All four cases failed without the fix.
- **Cost:** A file, `mismatches`, on a worker that has found one.
