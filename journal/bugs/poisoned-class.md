# poisoned-class

- **Found by:** a model's run of the earlier reproducers. It is a regression by the fix for stalled disks.
- **Showed as:** Three jobs that fill the heap run beside three ordinary ones, on two trusted workers with 512 MB. One worker
  then stayed `RECOVERING`, and the next job waited until its client was stopped: in 2 of 3 runs, and later in 1 of 4.
- **Cause:** The `OutOfMemoryError` that gRPC had logged was a wrong lead. A thread dump of a stuck worker showed the session
  thread waiting for a stalled disk, while no thread wrote to it. The error had hit `DiskMonitor`'s probe, and a scheduled
  executor never runs a task again after it has thrown. The search for later labels and the check of revoked callers could
  end in the same way. Apart from that, gRPC and Netty catch such errors halfway through changes of their state.
- **Fix:**
  - A node's periodic tasks repeat after an `OutOfMemoryError`, or end the process.
  - `OutOfMemoryMonitor` ends a node when gRPC or Netty logs such an error, an event loop ends, or a server socket closes.
  - For errors that leave no trace, it watches a soft reference. After an exhaustion a worker replaces all its connections,
    and a coordinator or a gateway exits, which also covers Ratis. Workers do not exit each time, because one job would then
    cost every job its map output on every worker.
  - The collections often end the session before a task can report the shortage, and such a task was repeated without limit.
    A worker's hello now counts its shortages, and three such sessions move the job to a process of its own.
- **Test:** Without the fixes, `DiskMonitorTest` did not get `isStalled=false`, all 8 cases of `HeapExhaustionTest` timed out,
  and `FaultContainmentTest.taskDuringWhichSessionsEndMovesToAProcessOnlyAfterHeapShortages` failed with shortages.
- **Cost:** A worker restarts, and loses its map output, in some cases that it would have survived.
