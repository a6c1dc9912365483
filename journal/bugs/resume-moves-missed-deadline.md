# resume-moves-missed-deadline

- **Found by:** an independent tester, a model (status page).
- **Showed as:** A resume with the same `--deadline` moved it to the next day.
- **Cause:** A time of day counted from the present.
- **Fix:** It counts from the run's first start.
- **Test:** `ResumeInterruptionTest.resumeKeepsAMissedDeadlineAndRefusesAnotherRunOrManifest`
- **Cost:** None.
