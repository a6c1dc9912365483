# Open leads

What the fixes left undone, and what testers suspected without a script. Developers and testers were models. The
`leads-*.md` files have the details of each area. Nothing here has a reproducer, unless it says so.

## Possible wrong answers, loss and leaks

- [Warm classes](warm-classes.md), by reading: an object that an unlisted static field of shared code keeps is undetected if it uses no static field, or if the task has
  initialized its class. The [third test](bugs/shared-classes-pass-state-between-jobs.md) found no such field.
- All tasks share `CodecPool`'s counts for Hadoop's codecs. Under Hadoop they also depend on the framework's own use, so no result is specified.
- On the reference, a driver shares with its tasks what a static setter has changed; the open bug `reference-task-sees-driver-setter` shows it. The stages could run in
  their own JVMs once a driver's guard has seen a setter. That was not built.
- Each attempt that asks for the local file system creates one, which may add inputs to a split's cached result.

## Availability and lesser promises

- **Seen once, and not diagnosed:** on 097ba81c, the gateway's case of `StalledDiskTest` still waited after 300 s for one of four commands (a rename, a priority change, a kill and an ingest, of which only the ingest needs a gateway), with the machine nearly idle for the last minutes. In the next case the gateway and the untrusted workers
  were not up after 180 s, probably since the timed-out case had left its fault in place. The nodes' logs were deleted with the test's directory. The test had passed on 82adb051, c410b010 and c3ce070a, and no code of the
  gateway or the coordinator changed after the last. It was neither changed nor run again.
- Many jobs with large settings may together exhaust the leader's heap, and concurrent `explain` commands with large jars a worker's.
- A library that replaces Hadoop's under `mapreduce.job.user.classpath.first` still gets the resources of Hadoop's version. Commons Codec's rules are
  equal from 1.11 to 1.22; an older Snappy would get a newer native library.

## From reading the availability fixes

- Gateways that each lack equally many trusted workers, but not all, stay `UP`.

## Tests

- The reproducer `caught-oom` allows each batch 40 s. At a load average above 100 it exceeded that on 299bd326, twice, and on c18c3ae8; once a read failed while the workers restarted.
  No output was wrong. It passed on c3ce070a at a load average under 20, and on 663ec434 at about 100.
- A purge, a restore and a later label were each run [once](check-of-last-changes.md) after an ingest, without control of the indexing's timing. A reading found no false negative of an index.
- `ChaosTest.killChangesNoOutputAndLosesNoLinkBytes` missed its 3% by 0.3 points once, at a load average above 200. The
  gap equalled the bytes that the link had accepted and not delivered to the killed gateway. Two possible causes
  are [removed](leads-scheduling.md), but the failure was not reproduced.
- At a load average above 250, `ReuseTest` timed out, and a
  cluster of `JobIsolationTest` elected no leader within 20 s. Neither was diagnosed. At a load average of up to 330, `ReuseTest` timed
  out again, in its last step, and once more at about 220.
- `LastingFaultTest.subprocessOfALibraryEndsWithItsJob` failed once, since its job had failed before the kill. The job's error was not kept.
  By reading, concurrent tasks of the test's mapper renamed one temporary file; each now has its own.
- Many new tests were not run without their fixes; each bug's file says so.

## From the latest testers, each seen once

- In two of four tiny clinic nights, one of the three runs of the finance team's productivity job stayed inside, since "the mapper keeps its path or its header". Its output was exact.
  Both nights ran builds after 6bdb6ded, but `SetupProbe` is older. The mapper holds two `SimpleDateFormat`s, whose serialized forms may differ between two runs of `setup`; not examined.
- The README's `reference-keeps-delete-on-exit-file` probably occurs because the driver's and the task's instances share one key of Hadoop's `toAutoClose`. No fix was tried for it, or for `report-blames-identity-hash`.
- Eleven calls exited with 3 after only 2 to 6 s under faults; not examined.
- By reading, all three replicas of a block can move to added workers, which a client with an earlier directory does not know (`BlobClient.sortByHealth`). One run from 3 to 6 workers passed. The read's error names that cause.
- By reading, `format-request` stays valid until `cluster status` runs in the deploy directory. A first such run after the loss of all coordinator disks would create an empty catalog.

## From the testers of the speed work

- Netty's `Unpooled.buffer()` now gives a job a process of its own, as each setter of `java.util.logging.Logger` does, even on an anonymous logger. So `ObservedReuseTest`'s case `filter` now shows only that such a job is not reused, and no longer that a serialized log record counts as the clock. The guard that fires for Netty was not traced. 15 other libraries still share the worker.
- A label inside a Spark struct without member names, such as `{[dx], epic}`, in a CSV column above the `label_column` was ignored. It was seen only in process.
- A worker whose untrusted attempt fails to verify a class logs nothing, although the job's report points to its log.
- By reading, an ORC file that 57504d1b ingested has one mark for all columns, so its jobs stay inside until it is ingested again. No release wrote that mark.
- `PlacementTest.leaderFailoverKeepsFinishedWork` passes for its seed only: at 57504d1b other seeds cost 4.5 to 14.3 s against its 10, since `LinkRateEstimator` overshoots.
- The trusted warm-up went on during a night on 4 of 7 workers, for 1 to 2.7 s each, although it should pause.
- Not tried: a full disk under the index, typed files in shards, an ingest of over 128 files with witnesses, hung reducers beside large ones, and bytecode of other compilers in token loops.
