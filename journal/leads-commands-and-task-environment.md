# Leads on the operator's commands and the task environment

These came from testers (models) and were judged by reading, unless a test is named.

| Lead | Result |
|---|---|
| `audit prune` may write no record | Real when no access record was old enough. Every node is now asked to prune. No test. |
| `audit prune` may delete access records and then fail on a gateway | Nothing is lost, since the export is synced first. The command now says to keep it. |
| An outdated auditor's directory skips added nodes | Real. `audit` and `audit prune` fail and name them (`ClusterMembers`). |
| A purge of the old path misses a version that was deleted before its directory was renamed | Real and fixed: `PurgeAndReplaceTest.purgeOfTheOldPathErasesOnlyWhatWasDeletedThere`. |
| A purge keeps the report of a job that opened the file itself | [Fixed](bugs/purge-misses-undeclared-reads.md). |
| `deploy` can retire every trusted worker at once | Real. It refuses more than one: `DeploymentTest.retiresOneTrustedWorkerAtATime`. |
| An S3 rename of over 10 minutes fails | Real. The commit's deadline grows with its size, and a repetition completes it. |
| File tasks have no deadline | [Fixed](bugs/stalled-file-task-hangs-command.md). |
| A change has no audit record if the coordinator and the client both die | Open. |
| A driver's common-pool thread gets no site settings | Real and fixed (`PoolThreads`): `TaskEnvironmentTest`. |
| `context.getProgress()` differs from Hadoop's | Open: it is 0 on the cluster and on the reference. |
| A local node that is started right after a kill finds its directory locked | Seen once in `RestoreTest` under load. By reading, a dying process loses its arguments before its lock, so a kill now waits until it is reaped. No test forces the race. |

## Tasks and resumes

| Lead | Result |
|---|---|
| A read-only JDBC `execute` counts as a write | [Fixed](bugs/jdbc-writes-are-classified-by-method.md). Nothing tells a reading POST from a writing one. |
| `LocalFileRewriter` misses methods | [Fixed](bugs/library-call-writes-shared-directory.md). |
| A late restart after mappers have changed the cluster; two failed jobs overwrite one file | [Fixed](bugs/task-retry-destroys-rotated-file.md). |
| Package versions and `getJar()` are null | [The first is fixed](bugs/package-version-is-null.md). [So is the second](bugs/task-has-no-jar.md). |
| Writes to local files and raw sockets can repeat | [Fixed](bugs/retry-repeats-local-append.md) for appends and sockets; [open](bugs/retry-leaves-second-local-file.md) for new names. |
| A read-only POST fails the job after a lost worker | Intended. Nothing in a request shows that it only reads, and the alternative is a silent second write. |
| The reference's tasks share a working directory, and its `rename` replaces a file | Not changed. Hadoop's local runner does both. A JVM cannot change its directory, so each task would need a process. |
| A driver that had failed repeats its database job | [Fixed](bugs/resumed-chain-repeats-database-inserts.md) after an unrelated `DELETE`. Open after a subprocess, which may have emptied the table. |
| A resume does not see what `-libjars` classes do in a driver | [Fixed](bugs/libjars-classes-escape-driver-guards.md). |
| A kill calls no abort method; an orphaned subprocess survives it | Open, not tried. The job's changes of the cluster are undone without the committer. |
