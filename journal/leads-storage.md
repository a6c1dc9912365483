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
| Nothing is collected if leaders change every 5 minutes | [Fixed](bugs/frequent-failovers-stop-collection.md). |
| `EntryTable` is memory-mapped | [Fixed](bugs/full-worker-disk-blocks-withdrawal.md) for a full disk. A dropped table's unlinked file keeps its space until a garbage collection. |
| A purge after an upgrade erases dictionary state that a downgrade needs | True by reading, and no fix exists. The earlier merged file holds the purged values' hashes, so the purge must erase it, and an earlier release cannot rebuild it. The changelog says so. |
| An empty catalog accepts ingests if only workers with new disks run | Open, by reading. The coordinators and running trusted workers are then as in a new cluster. Only surviving audit logs differ, and refusing on those would also refuse a cluster that was emptied on purpose. |

The tests of the first nine were run once against the earlier sources, with the new methods replaced by their predecessors.

## Where the manual reads weaker than that of bfbe6e28

| Sentence | Result |
|---|---|
| A restart of the whole cluster waits for every voter | With three it always did. With five, a voter that was lost earlier [was a regression](bugs/silent-fifth-voter-blocks-restart.md). For one that is lost during the restart, [no safe rule exists](old-disk-rule.md#a-restart-while-another-voter-is-down). |
| A restore loses files that were replaced since the backup | bfbe6e28 lost them too, and named only deleted ones. The old version is readable while its replicas exist. Keeping them for a backup would break the promise that replaced versions leave the disks within 17 minutes. The new version's blobs have no path outside the lost catalog, and belong to the lost history. Only a relabeled version is kept, whose content the current one holds anyway. |
| A committed output can be lost with a majority of the coordinators, or with every copy | The same in bfbe6e28, whose `recovery.md` contradicted its `storage.md`. The record or the bytes then exist nowhere. Forced recovery lost [more than that](bugs/forced-empty-replacements-outvote-surviving-catalog.md), which is fixed. |

## `RecoveryProcedureTest` on bfbe6e28

Its scenario was run on that release's sources, without the two assertions about new mechanisms (refused clients, the closed link),
with `countReplicas` for the new check, and with an entry point that embeds a gateway. All four procedures fail.

| Procedure | Failure |
|---|---|
| Both restores, and the replaced majority | The link is open. Labeling fails on a blob that has no replica, so the operator cannot repeat the lost changes. |
| Forced | The catalog is empty. An earlier run timed out before the recovery, waiting for the deletion of the surplus replica. |

No run reached the final assertions, and no labeled value was outside 8 s after the recovery. So the runs show that the test
detects the lost dictionary and catalog, but not that it detects a leak.

## Open after the fixes of purges and withdrawals

- A new coordinator leader does not wait for a group to discard the uploads that its predecessor had started.
