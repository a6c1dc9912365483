# resume-kills-other-users-job

- **Found by:** an independent tester, a model (operation).
- **Showed as:** An analyst killed the administrator's job by resuming its run.
- **Cause:** A run had no owner.
- **Fix:** Only the user who started or resumed a run last, or an administrator, can resume or update it. Once its record is evicted, its jobs name the user.
- **Test:** `WriterFencingTest.analystCannotResumeTheRunOfAnotherUserEvenAfterItsRecordIsEvicted`
- **Cost:** An analyst can no longer resume a colleague's run.
