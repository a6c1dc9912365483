# resume-after-restore-accepts-lost-output

- **Found by:** a tester, a model.
- **Showed as:** An output was deleted after a backup. After the restore, a resume succeeded, and the output was unreadable.
- **Cause:** A resume compared only the catalog's entries.
- **Fix:** `LostOutputs` asks the workers about the files in the paths that a driver and its tasks wrote. After a confirmed loss the driver is not skipped, the affected jobs are not reused, and the driver fails if a lost file remains. Nothing is deleted before the new job commits.
- **Test:** `ResumeInterruptionTest.resumeComputesOutputAgainThatHasLostItsBlobs` and `driverFailsIfItLeavesAnOutputFileWithoutBlobs` failed without the fix.
- **Cost:** In a resume, a worker reads the output that it has not verified since it started. A driver gets exit status 3 while a block of its output is unreachable. Another writer's lost file in a shared directory also fails it. `JobSpec` has the new field `lost_job_ids`.
