# resume-leaves-superseded-job-running

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** An interrupted resume's job committed after a later resume had confirmed other output.
- **Cause:** The first marker was current again, so nothing was submitted and nothing killed.
- **Fix:** A driver has one marker, which is deleted before it runs again. The end of a command kills the run's jobs that it neither submitted nor adopted.
- **Test:** `ResumeInterruptionTest.resumeEndsTheJobOfAnInterruptedResumeAndUsesTheJarThatItStartedWith`. Without the fixes it fails earlier, at its second job; the reproducer shows this bug alone.
- **Cost:** None.
