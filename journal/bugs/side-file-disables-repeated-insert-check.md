# side-file-disables-repeated-insert-check

- **Found by:** an independent tester, a model.
- **Showed as:** A `DBOutputFormat` job with a changed setting inserted its rows again in a resume, because its reducer also wrote a cluster file.
- **Cause:** The check exempted each job that wrote a cluster file. It also exempted a changed jar, arguments or input, a failed job, and a job with another output directory or number.
- **Fix:** Those exemptions are removed. A job that had a write permit runs again only if its driver [has removed the rows](resume-repeats-inserts-after-sql-on-other-table.md).
- **Test:** `ExternalJobsTest`. Only the tester's script was seen to fail without the fix.
- **Cost:** A correction needs a new run for that driver, also if the job's writes are idempotent, if its `POST` or socket only reads, or if its own output format writes only cluster files.
