# read-only-connection-fails-job-after-worker-loss

- **Found by:** a tester, a model.
- **Showed as:** An unfinished task that had only read through a connection failed its job when its worker was lost.
- **Cause:** Every connection took the write permit, since a socket does not show what is sent.
- **Fix:** Three clients show it at a higher level, and take the permit only for a write: the JDK's HTTP clients by their method, HDFS by the remote method, and the known JDBC drivers by the statements that `SqlStatements` already inspects for `DBInputFormat`. A GET is trusted to be read-only, as the JDK trusts it when it repeats one. A raw socket proves nothing, so Apache HttpClient, S3A, a `DataSource` that bypasses `DriverManager` and any subprocess still take the permit.
- **Test:** `RepeatedTaskTest.onlyARequestThatMayWriteTakesThePermit`. No test was run without the fix.
- **Cost:** A server that changes state on a GET may see it twice, as on Hadoop. Such jobs now run one task for each thread, not one for each worker.
