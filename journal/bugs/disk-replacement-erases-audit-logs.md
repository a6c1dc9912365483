# Replacing disks in turn erased both audit logs

**Found by** a tester (a model), whose part was merges. `audit` then reported that nothing had left.

**Cause.** A record was copied only when it was written.

**Fix.** At each start a coordinator or gateway copies the records that it lacks, and is not `UP` before (`AuditRepair`).
Segments are read in the order of their times.

**Test.** `RestoreTest.auditLogsSurviveTheReplacementOfEveryDiskInTurn`, and `RecordLogOrderTest`.

**Cost.** Each start reads the node's own logs, and makes the others read theirs. A silent node delays it by 5 s.
