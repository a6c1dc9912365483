# streaming-job-cannot-resume

- **Found by:** a tester, a model.
- **Showed as:** Every Streaming job was "Not resumed, because it started a subprocess".
- **Cause:** Streaming's driver runs `env`, and writes a temporary jar.
- **Fix:** Neither is an effect if Streaming's own method makes it. Both reach only the job's settings and jars, which a resume compares.
- **Test:** `ResumeSideEffectsTest.streamingJobIsResumedOnceItsInputHasArrived`.
- **Cost:** None.
