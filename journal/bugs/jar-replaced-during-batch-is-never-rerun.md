# jar-replaced-during-batch-is-never-rerun

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** A jar that was deployed during a run was recorded as having run.
- **Cause:** The jar's path was read again for each upload and marker.
- **Fix:** A command loads, uploads and hashes a private copy.
- **Test:** `ResumeInterruptionTest.resumeEndsTheJobOfAnInterruptedResumeAndUsesTheJarThatItStartedWith`. Without the fixes it fails earlier, at its second job; the reproducer shows this bug alone.
- **Cost:** One local copy of each jar.
