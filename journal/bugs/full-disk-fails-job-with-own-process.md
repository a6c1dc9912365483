# full-disk-fails-job-with-own-process

- **Found by:** a tester, which is a model; its part was faults under load.
- **Symptom:** A job failed as out of memory because its JVM could not start on a full disk.
- **Cause:** Every exit counted as an exhausted heap.
- **Fix:** An exit on an unwritable disk is transient. One before the JVM is ready, or by a signal, fails the job only when several workers repeat it.
- **Tests:** `LastingFaultTest.jobsAvoidAWorkerWithAFullDisk` (not run without the fix; the script fails on the released build).
- **Cost:** Invalid JVM options fail a job after 15 s.
