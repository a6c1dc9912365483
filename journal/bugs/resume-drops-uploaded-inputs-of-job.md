# resume-drops-uploaded-inputs-of-job

- **Found by:** a tester, a model.
- **Showed as:** A resume ran a succeeded job again without the uploads whose local files the driver had deleted.
- **Cause:** The uploads counted as readable, and nothing required the job to read them.
- **Fix:** Such a driver is skipped while nothing differs. If it is called, its job must read each upload that still exists.
- **Test:** In `ResumeChainTest`, `added` and `recalled` failed without the fix.
- **Cost:** A driver that adds only the files that it has just uploaded fails when it is called again.
