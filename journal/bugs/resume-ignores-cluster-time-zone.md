# resume-ignores-cluster-time-zone

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A resume under a corrected zone kept the earlier output.
- **Cause:** Stage keys and markers omitted zone, locale and charset.
- **Fix:** Both cover them. The keys differ from those of earlier releases, so a resume after the upgrade runs every job again. A JDK update alone does not.
- **Test:** `ResumeInterruptionTest.resumeRepeatsJobsInAnotherTimeZone`. Without the fixes it fails earlier, at its second job; the reproducer shows this bug alone.
- **Cost:** None.
