# retry-repeats-local-append

- **Found by:** a lead of a tester or reviewer, which a developer reproduced; all are models.
- **Showed as:** A reducer appended its lines to a local file, its worker was killed, and the job ran it again and succeeded.
- **Cause:** Only JDBC, HTTP and output formats counted as writes outside the cluster.
- **Fix:** Appends outside the task's own directories and TCP sockets count too, except within a JDBC driver, Apache HttpClient or a logging library.
- **Test:** `RepeatedTaskTest.jobFailsRatherThanAppendToALocalFileAgain` and six cases of `ExternalWriteTest` failed without the fix.
- **Cost:** Such a job runs in its own process, in the trusted pool. A fault during such a task fails it, also if its socket only reads.
