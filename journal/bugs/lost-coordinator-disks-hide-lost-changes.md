# The changes to repeat after a recovery were lost with the coordinators' disks

**Found by** a tester (a model).

**Showed as.** After the loss of all coordinators' disks and a restore, or of two while the third was stopped, `audit --access` listed nothing and
exited with 0. The operator repeated nothing, and `link open` uploaded labeled values that had never left.

**Cause.** A change and its record were on the same hosts.

**Fix.** The records of ingests, relabelings, holds, purges and revocations are also synced on two trusted workers before the answer
(`WorkerCopies`). While a recovery has closed the link, `audit --access` copies them back, and fails if it cannot read a worker.
A change succeeds even if no worker confirms within 2 s, since a purge must work while workers are down; the leader then logs a warning.
An ingest or a relabeling needs two workers anyway. The other access records are still lost with all coordinators' disks.

**Test.** `RestoreTest.restoredCatalogSendsNothingUntilTheLinkIsOpened` now also deletes the logs. It was not run without the fix; the tester's
script failed there.

**Cost.** One more call and fsync for each such change, and up to 4 s while workers are down. Trusted workers hold paths, user and column
names and revoked words in `audit/`, where job code could read them, until `audit prune`.
