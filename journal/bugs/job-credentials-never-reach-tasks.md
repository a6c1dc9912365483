# job-credentials-never-reach-tasks

- **Found by:** an independent tester, a model (clients and connectors).
- **Showed as:** `getSecretKey` returned null in tasks.
- **Cause:** The submission dropped the credentials.
- **Fix:** They go with it, and are part of the stage's key. A mapper that reads them stays inside.
- **Test:** `SubmissionTest.tasksSeeTheDriversSecretKeysWhichStayInside`
- **Cost:** Secrets are in the coordinators' log until it is compacted, as settings are.
