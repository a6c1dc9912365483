# A new leader adopts the tasks of jobs' own processes

**Problem.** A worker cancelled every task when its session ended. So one leader change failed each job with an unfinished holder of the write permit, and repeated
each Streaming program. Testers (models) showed [both](bugs/read-only-connection-fails-job-on-failover.md) [faults](bugs/failover-repeats-streaming-append.md).

**Options.** Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A Streaming program takes the permit | Every fault would fail every Streaming job. |
| The catalog records each dispatch | One Raft write for each task, and the worker's answer could still be lost between sessions. |
| Adopt only the holders of the permit | Streaming has none. Finished map tasks would still run again, and with unstable partitions that voids the writing reducers. |
| Adopt every task | The tasks in a worker's JVM have no effect outside the cluster, so nobody sees them repeat. Their shared scans, offloads and merges would all have to be rebuilt. |
| **Adopt the tasks of jobs' own processes** | Each outside effect already forces such a process, and its tasks are plain splits and partitions. |

**Design.** The worker keeps the process, and its hello lists each running or successful task with its command and last event. The leader enters the task under
its old ID, and applies the event as if it had just arrived. So permits, counters and the catalog's check of accepted attempts need no second path.

- A worker's map tasks are adopted together or not at all, and only while their slices are pending.
- A reducer is adopted if it names exactly the stores that now hold all slices, or if it holds the permit and the partitions are stable.
- A task asks again for a permit whose answer was lost, and gets it if the catalog names that attempt.
- A worker that hears no leader for a minute ends the processes, since their jobs may have been failed or killed.

**Cost.** While any worker is absent, a new leader defers these jobs for up to 10 s, since a worker needs 5 s to notice a silent leader. A hello grows by
one command and one answer for each task. A worker that is cut off lets a task write for up to a minute after the job has failed; before, that was 5 s.
No byte toward the untrusted pool changes.
