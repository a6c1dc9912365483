# A majority on old disks lost labels with the link open

**Found by** reading, and confirmed by a tester (a model). Two of three coordinators returned on earlier copies of their disks. An
acknowledged ingest was gone, all nodes were `UP`, and one of its labeled names left in a later file.

**Cause.** Only empty logs started a new incarnation.

**Fix.** Trusted workers store [a mark of the catalog's history](../workers-as-witnesses.md), and a leader that lacks a mark starts a new incarnation.

**Test.** `CatalogIncarnationTest.oldDiskThatLacksOnlyTheLastPurgeBeginsAnIncarnation` failed without the check. `RecoveryProcedureTest` with `OLD_DISKS` and `TermHistoryTest` are new too.
`PowerLossTest` rolls the marks back with the other files, and does not count their syncs among the last ones that it tries.

**Cost.** Each worker makes one call a second, and syncs a small file if the catalog has changed. Each uploaded block takes one more call to the leader, and so does
each worker's copy of an access record. Each term has one more log record.
On an overloaded machine, three alternating runs of an embedded cluster showed no cost above the noise. The median `mkdir` took 21, 35 and 19 ms on bbf7751b, and 23, 14 and 11 ms
with all fixes of the coordinators. The median purge took 129, 181 and 123 ms, against 108, 210 and 114 ms. Uploads were not timed.
