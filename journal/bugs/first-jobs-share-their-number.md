# first-jobs-share-their-number

- **Found by:** a tester, a model.
- **Showed as:** `JobID.getId()` was 1 for the first job of every driver, so two drivers that name a path after it collided.
- **Cause:** Only the ID's other part was unique.
- **Fix:** The number starts at a 30-bit hash of the run and the driver, so a resume still gives a job its ID again.
- **Test:** `ResumeSideEffectsTest.firstJobsOfTwoDriversHaveDifferentNumbers`.
- **Cost:** Two of 500 drivers have the same number in one night of 8,600. The number has up to ten digits.
