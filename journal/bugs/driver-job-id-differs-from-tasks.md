# driver-job-id-differs-from-tasks

- **Found by:** an independent tester, a model (clients and connectors).
- **Showed as:** Every driver saw `job_cordon_0001`, and its tasks another ID.
- **Cause:** The two sides numbered jobs separately.
- **Fix:** The driver's ID is unique and goes with the submission. It derives from the run and the driver's name, so that a reused job's files keep their names. `getJar()` in a task and counters' display names are unchanged.
- **Test:** `SubmissionTest.tasksSeeTheDriversJobIdWhichDoesNotRepeat`
- **Cost:** None.
