# task-shares-ingest-connection-without-permit

- **Found by:** a tester, a model.
- **Showed as:** A mapper renamed an HDFS file while an ingest on its worker used the same NameNode. The job restarted after the rename, and succeeded without that file's rows.
- **Cause:** The permit was taken at the JDK's `connect`, and Hadoop's RPC client shares connections within a JVM.
- **Fix:** Each call of that client counts as a connection, as each request of the JDK's HTTP clients already did.
- **Test:** `AccessAgentTest.reportsACallOnTheConnectionOfAnotherHadoopClient`. It failed with the earlier `cordon-jvm`.
- **Cost:** One stack walk for each remote call of job code.
