# library-subprocess-outlives-job-kill

- **Found by:** a tester, which is a model; its part was stress.
- **Symptom:** A command from Hadoop's `Shell` survived `job kill`.
- **Cause:** Only rewritten classes recorded their subprocesses.
- **Fix:** A call of `Shell`, or a method reference to `start` or `exec`, moves the job to its own process, whose descendants end with it. A child whose parent has already exited is still not found.
- **Tests:** `LastingFaultTest.subprocessOfALibraryEndsWithItsJob` (not run without the fix; the script fails on the released build).
- **Cost:** Such jobs restart once, and run inside.
