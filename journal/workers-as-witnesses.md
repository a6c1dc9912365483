# The workers as witnesses of the catalog

## Recognizing old disks

A majority of coordinators on old disks is a valid group. Only a process outside it can know of the lost changes.

| Evidence | Objection |
|---|---|
| The newest record of the coordinators' access logs | They are on the same volumes as the catalogs. |
| Blobs that are newer than the catalog clock | A hold or a purge writes none, and the clock overtakes them. |
| The highest term and index that a worker has seen | The group uses the same terms and indices again, often before a worker starts. |
| The index, and a random ID of the term | Chosen. |

Each leader records its term's ID in the catalog, with the last index of the previous term. Each worker exchanges its stored **mark** for a
newer one every second, and before it confirms the access record of a change that protects data. A mark that the catalog does not cover starts a new
incarnation, once a majority has confirmed that the leader is current. A worker also lists the incarnations that it has left, which exposes disks from before a recovery.

The check does not delay a start, since the workers may come up in any order. Instead a worker repeats it before each block that it gives to a gateway.

It misses a change that no running worker has seen: one of the last second that has no access record on the workers, or one made while all were down.
It also accepts a mark that is more than 256 leaders old.

## Restarting without a lost coordinator

After a power loss, two of three coordinators wait for the third. Could the workers confirm that the two are current?

**Not while two coordinators can acknowledge a change without the workers.** Take coordinators L, A and B, and two executions that agree until a moment t.

1. At t the power fails. B never returns, and all others restart with intact disks.
2. At t a partition separates A and B from L and from every worker, and A and B acknowledge a purge. Then the power fails. B is slow to return, and A starts on a copy of its disk from t.

L, A and every worker hold the same bytes in both, and B is silent in both. A rule that elects a leader in the first does so in the second, and loses the purge to a single
old disk. It does not matter what the workers store, or how often. `CoordinatorFaultTest.oldDiskElectsNoLeaderOnTheWordOfTheWorkers` runs the second execution.

The only way out is to refuse the purge in the second execution. That design was worked out, and not built:

| Design | Result |
|---|---|
| Trust the marks above | Loses the purge. |
| Workers record only each term's leader | Loses it too, if A or B led before t. |
| Each vote and acknowledgement first reaches a quorum of workers, from which a restart reads | Safe with enough separate hosts |

- With one coordinator down, nothing would be acknowledged without a quorum of workers, not even `link close` or `purge`, which must work while workers are down.
- A host's coordinator and worker share a volume by default, so they return on an old disk together. The read and write quorums must then share two hosts, which takes four hosts to survive
  the loss of one. On three hosts the two executions remain indistinguishable, with L, A and B as hosts.
- Each commit would take a second round trip and sync, and each change of the trusted workers would be a change of the quorums.

So the wait stays. An empty replacement for the lost coordinator ends it, and loses nothing if the other disks are intact.
