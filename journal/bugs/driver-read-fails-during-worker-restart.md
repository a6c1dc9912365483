# A driver took a short outage for a missing file

**Found by** a tester (a model).

**Showed as.** Both workers restarted while a driver read its watermark. It caught the `IOException`, and the job committed
1,000 lines in place of 10.

**Cause.** Only a driver's writes waited for workers, and an outage that it caught was forgotten.

**Fix.** Its reads wait 5 minutes for an unreachable replica too. Once its storage client has thrown for an outage, the driver
changes no file, submits no job and does not succeed.

**Test.** `ReplicaRecoveryTest.driverWaitsForAReplicaAndChangesNothingAfterALostOne` failed at its first read before the fix.

**Cost.** A driver cannot handle a file with no replica, or retry after 5 minutes.
