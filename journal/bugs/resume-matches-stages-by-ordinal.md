# resume-matches-stages-by-ordinal

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A driver that submitted its jobs in another order could never be resumed.
- **Cause:** A stage was its driver and number.
- **Fix:** It is its driver and output directory. A job without one is matched by key, then by number, and stands for one submission only.
- **Test:** `ResumeTest.resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise` (`daily`)
- **Cost:** None.
