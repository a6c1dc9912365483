# Stalls, and the silent loss of packets

On separate machines, some jobs stood still after a power loss and after a partition
([finding 4](independent-check.md#findings)). The local fault tests never drop packets, so the first guess was a wait
that only a TCP reset ends. That guess was wrong for these stalls, but the search found such a wait elsewhere.

## The cause: a deadlock in class initialization

The job reports were enough to locate it.

- The stalled jobs had no failed attempt, although a lost session had ended the first stall. A lost plan task is the only
  kind that counts none.
- A job's planner is chosen by the hash of its mapper's name. Of the 24 jobs after the power loss, exactly the four that
  hashed to the fifth worker stalled. Other jobs passed because those four had filled that worker's slots.
- Stalls resumed as soon as the partition healed. So one worker was blocked from its restart until the next power loss,
  across sessions, while its heartbeats went on. No timeout explains that.

A search of the bytecode for cycles of static initializers found one that two threads can enter. The interface `Cell`
had constants of its subtype `Cell.Field`, whose initialization starts with `Cell`. The analysis of a reducer that builds
a string initializes `Cell.Field` first, and that of a sum initializes `Cell` first. The worker's first two plans were
such a pair.

| Two threads analyze these two reducers | Deadlocks |
|---|---|
| In a new JVM; the last two runs logged class initialization, which widens the window of about 0.4 ms | 1 of 14 |
| In new class loaders of a warm JVM | 0 of 500 |

In the thread dump, each thread waits for the initialization monitor of the other's class. The constants moved to
`GlobalState`, and `ClassInitializationTest`, which fails on the old code, rejects such cycles.

## A blocked worker no longer holds a job

| Option | Verdict |
|---|---|
| Cancel an overdue task and run it elsewhere | Rejected: it restarts tasks that are only long. |
| End the worker's process | Rejected: it loses every store, and a job's own deadlock must fail only that job. |
| A second attempt on an idle thread | Chosen for plans, blocks and reduce tasks. A split enters its store while it is mapped, so the slower attempt would cost that store. |
| The worker abandons a step that uses no CPU time for 60 s | Chosen for all tasks, also for those that are never speculated. |

Two attempts of a block write to two stores. The job therefore reduces only after the slower attempt has answered, and
that attempt's store is dropped if the slice had entered it. Removing either rule fails `SchedulerFaultTest`; the first
was caught only after the simulated worker could delay an answer. Removing speculation fails `FaultScenarioTest`.

On the cluster below, a debugger suspended every thread of one worker that entered a method, for 30 or 40 s.

| Blocked method | Longest batch before | After |
|---|---|---|
| `ReducerAnalyzer.analyze` | All three clients waited until the threads were resumed | 7.6 s |
| `BlockMapping.run` | Not run | 10.5 s |
| `Reduction.run` | Not run | 10.0 s |

The CPU time that second attempts cost in a night without faults was not measured. The 60 s timeout has only a unit test.

## Real packet loss

Five trusted hosts, each with a coordinator and a worker, two with a gateway, had one network namespace each. So did the
clients and two untrusted workers. All shared four cores, with the C1 compiler only and no AOT caches. A partition was
an nftables drop rule. A power loss removed the host's link, killed its processes and recreated the namespace; it kept
unsynced writes. Three clients ran batches and one replaced a dataset. The harness is not in the repository.

| Wait | What ends it when packets vanish |
|---|---|
| A worker's session, and the tasks and answers in it | 5 s of silence, on both sides |
| A unary call to a coordinator | 8 s |
| A listing, or a store's fetch | The keepalive, within 20 s; a fetch also by cancellation or a second attempt |
| A blob's read, its write, a gateway's result | 4, 4 and 30 s of silence; another worker after 2 s; 10 s |
| An idle connection with unacknowledged data | Only the next call's ping. Idle trusted connections are now pinged; this was not measured alone. |
| Raft's append streams | **Only TCP's next retransmission**, up to two minutes later |

The last is a second fault. Two followers were cut off for 60 s, and when they returned, the other two were cut off. A
majority was connected at all times, yet no batch ended for 59 s. Ratis has no setting for a keepalive, so
`ConnectionMonitor` resets its connections to a peer that answers no probe. Closing a Ratis channel can take 6 s, so the
resets repeat during the partition instead of waiting for its end. The followers then answered within 1 s, the leader
stayed, and the first batch ended after 7.3 s. Each figure is from one run. The unit test covers only when to reset.

After both changes, 31 faults of 3 to 60 s were injected, 20 of them drawn from a seed. The table gives the longest time
from the heal or restart until every command that was running had ended. Every job that a batch reported was exact.

| Fault | Count | Longest |
|---|---|---|
| One or two hosts cut off, in one direction or both, or one pair of hosts | 20 | 5.9 s |
| All trusted hosts cut off from each other | 5 | 6.8 s |
| The two partitions above; the second was still in force | 1 | 13.4 s |
| Power loss of one or two hosts, three times with the leader | 4 | 10.6 s |
| Power loss of all trusted hosts | 1 | 27.5 s |

The last is mostly the start of 12 JVMs on four cores: the last was ready after 14 s, and a leader after about 22 s.
Commands that found no leader for 20 s exited with status 3. While the leader's host stayed off, the batches that were
running took 9 to 16 s, because sessions and calls wait out their timeouts at each silent coordinator in turn.

## A healthy coordinator shown as recovering

The first call of `cluster status` also loads the client's TLS classes. On a core shared with six busy loops, it exceeded
its 3 s timeout in 2 of 2 runs. The first coordinator was then shown as down, which a local cluster prints as
`RECOVERING`, since the process exists. That coordinator is now asked again, and was `UP` under the same load.
