# paused-job-process-blocks-job

- **Found by:** a tester, which is a model; its part was core.
- **Symptom:** A job never ended while its own JVM was paused.
- **Cause:** Nothing watched that JVM's heartbeats.
- **Fix:** The worker kills it after 30 s of silence, or 3 minutes without a start, and its tasks run again.
- **Tests:** `LastingFaultTest.pausedProcessOfAJobIsReplaced` (not run without the fix; the script fails on the released build).
- **Cost:** A collection pause of over 30 s costs the process.
