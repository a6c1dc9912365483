# Leads about recovery, replicas and coordinators

| Lead | Result |
|---|---|
| Forced recovery has each of a restore's bugs | Fixed: it begins an incarnation too. A voter tells each candidate of it, and a leader records it before it serves. `CatalogIncarnationTest` runs both. |
| After a restore: a stale manifest, or the link bytes of an earlier job | Fixed by reading: neither file versions nor job IDs repeat. |
| After a restore: an undone revocation or purge | The link stays closed until the operator has repeated them. |
| After a restore: a lost segment is never written again | Fixed: the segment leaves the catalog, so an ingest of that content writes it. |
| A dictionary merge erases its inputs with no replica check | Fixed; `ReplicaIntegrityTest`. |
| A worker becomes `UP` with truncated replicas | Fixed; `ReplicaIntegrityTest`. Damage that keeps the size is found by a read, the scan or `catalog check`. |
| Each remote read leaves a mapping | Fixed: no blob is mapped. |
| `ResultCache` evicts by the wall clock | The interval is now monotonic. Idle times still use the wall clock, so a step can only cost cached results. |
| An exception from `getRaftState` ends a coordinator | Fixed by reading, not reproduced: the probe of the floor skips that round. |
| Nothing is collected if leaders change every 5 minutes | Real by reading, and not fixed. It only delays collection for as long as the failovers last. |

The tests of these fixes were run once against the earlier sources, with the new methods replaced by their predecessors.
