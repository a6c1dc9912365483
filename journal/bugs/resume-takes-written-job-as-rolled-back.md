# resume-takes-written-job-as-rolled-back

- **Found by:** an independent tester, a model.
- **Showed as:** A resume inserted a failed job's rows again, after the reply to its `COMMIT` was lost, or after its reducer had inserted through a connection of its own.
- **Cause:** A failed `DBOutputFormat` job with one unfinished write permit counted as rolled back.
- **Fix:** That exemption is removed. A task that fails before its `DBOutputFormat` is closed has no permit, so its job still runs again.
- **Test:** `ExternalJobsTest.failedJobThatHadAWritePermitIsNotRepeated`.
- **Cost:** A job whose inserts the database has rejected needs a new run, unless its driver empties the table.
