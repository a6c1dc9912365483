# resume-accepts-wrong-run

- **Found by:** an independent tester, a model (status page).
- **Showed as:** A mistyped ID started a new run, and another manifest replaced a run's jobs.
- **Cause:** Only the ID's form was checked.
- **Fix:** An unknown run, and a manifest that has none of the run's jobs, are errors.
- **Test:** `ResumeInterruptionTest.resumeKeepsAMissedDeadlineAndRefusesAnotherRunOrManifest`
- **Cost:** A run of which neither a record nor a job remains cannot be resumed.
