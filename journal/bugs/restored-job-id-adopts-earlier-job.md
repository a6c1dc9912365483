# A job committed the output of a lost job with its ID

**Found by** a tester (a model), whose part was operation. After a restore, a waiting driver got the ID of a job whose map
output the workers still held.

**Cause.** Stores, plans and code were keyed by the job ID alone, and a restored catalog repeated IDs.

**Fix.** Each restore or forced recovery begins an incarnation, whose ID calls to the leader and to workers carry
(`Incarnation`). A client of an earlier one fails, and a worker drops all jobs before it is served. Job IDs skip ahead by the
wall clock, which also covers the gateways' counts and the untrusted pool's code.

**Test.** `CatalogIncarnationTest.nothingOfTheLostHistoryIsUsedAndIngestWorks`.

**Cost.** Running commands and jobs fail at a recovery. Job IDs have eight digits afterwards. One new log record.
