# map-stage-files-never-commit-after-replica-loss

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** A map-only job retried a refused commit forever.
- **Cause:** Only the reduce results were discarded, and the stores supplied the same damaged files.
- **Fix:** A refused commit restarts a job whose map tasks stored files.
- **Tests:** `ExactRecoveryTest.refusedCommitRepeatsTheMapStageIfThatStoredFiles` (failed with the fix disabled).
- **Cost:** The whole map stage runs again, not only the affected splits.
