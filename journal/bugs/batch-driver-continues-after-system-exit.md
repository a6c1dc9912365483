# batch-driver-continues-after-system-exit

- **Found by:** an independent tester, a model (reuse).
- **Showed as:** After one thread's `System.exit`, another deleted a directory and committed a job.
- **Cause:** The JVM lives on for the other drivers, and nothing refused the ended driver.
- **Fix:** An ended driver's file operations, open streams, submissions, SQL changes and subprocesses fail. Its end waits for a submission in progress. Its threads can still compute and use local files.
- **Test:** `ResumeInterruptionTest.endOfADriverClosesItsStreamsAndEndsItsThreadsUseOfTheCluster`
- **Cost:** None.
