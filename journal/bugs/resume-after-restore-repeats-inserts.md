# resume-after-restore-repeats-inserts

- **Found by:** a tester, a model.
- **Showed as:** A run's job appended 100 rows after a backup. After the restore, a resume succeeded and left 200.
- **Cause:** The check for repeated writes reads the run's jobs, whose records the restore had lost.
- **Fix:** A new incarnation marks every recorded run. A new job of such a run fails when it requests its first write permit.
- **Same mistake elsewhere:** [The driver's own writes](resume-after-restore-repeats-driver-writes.md).
- **Test:** `ExternalJobsTest.jobIsMarkedIfItsRunPrecedesARecovery` and `ExactRecoveryTest.jobOfARestoredRunWritesOnlyAfterItsDriverHasDeletedRows` failed without the fix.
- **Cost:** Such a job needs a new run even if it had never started. `Run` and `JobSpec` each have a new field.
