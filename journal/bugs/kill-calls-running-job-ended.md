# A kill called a running job ended

**Found by** reading, by a model.

**Showed as.** `job kill` could print "has already ended with state RUNNING". Not seen on a real cluster.

**Cause.** The leader answers a kill after 5 s even if the job's end is not recorded, and the client took any answer for final.
`Job.killJob` then returned normally, although a new leader would not know of the kill.

**Fix.** `JobClient.killJob` repeats the request while the job runs. After 12 answers it fails, and says that the job still runs.

**Test.** `JobRequestsTest.killIsRepeatedUntilTheJobEndsOrElseFails` failed before the fix.

**Cost.** A kill can take a minute to fail.
