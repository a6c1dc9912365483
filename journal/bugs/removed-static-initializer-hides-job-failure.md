# removed-static-initializer-hides-job-failure

- **Found by:** A tester, which is a model, in the part "mappers".
- **Symptom:** A job succeeded although a static initializer of the job throws.
- **Cause:** The initialization of an unread field was removed without being run.
- **Fix:** The planner runs each such statement, which has only listed calls on constants, and keeps it if it throws.
  That also covers one with a labeled word.
- **Test:** `RewrittenCodeTest`.
- **Cost:** One small class is loaded for each statement while planning.
